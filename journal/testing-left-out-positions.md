# Testing the positions that a restart order leaves out

Date: 2027-01-09. Commit: d9ac522. Status: current.

A model that tested the gap had not written it. It made 15 orders on real processes, on networks of 4 and 8 validators, with up to about 500 transfers a second and with kills and wiped disks.
Among them were two in a row with no entry between, three that each gave up the log of the one before, and three on networks that e0575b3 had founded and run.
Four runs resubmitted every key and compared the answers with an audit.

## What it found

| Fault | Cause | Fix, and its test |
|---|---|---|
| `audit --state --until` at a left-out position failed, as it should. Resumed, it called the log correct, but its exports lacked the order's block | It refused after executing that block, and then saved its state | It refuses before. `TestAnAuditPassesARestartOrderByWhichAProcessorJoins` |
| On a network founded before protocol 5, every ISO 20022 payment without a UETR got 500, for good | The search for the last old position halves the range, and so lands in the gap | Such a position counts as new. `TestMessagesAreAnsweredAcrossThePositionsThatAnOrderLeavesOut` |
| A pacs.028 about a lost position got a bare `PDNG` | "Not in the log" was taken for a passing failure | It gets `AG09`, like any unknown payment. The same test |
| A lost position's receipt got "the log has not reached position", and 502 at the console | Neither knew of the gap | Both say that an order has left it out. The same test, for the gateway |
| After two orders with no entry between, true flows were called another log's | The position after one gap was in the next | `Roster.NextPosition`. `TestFlowsStandAfterTwoOrdersWithNoEntryBetween` |
| A validator that had an order showed position 2×10^12 before any block did. The guide has operators compare that with receipts | It showed that of its books | It shows its header's. `TestAnOrderThatAQuorumWasNotGivenSealsNothing` |

By reading, it also mended three rates that counted the gap as entries (the console's, an audit's and the dashboard's), and a client that could take the gap for others' entries. Only the console's rate has a test.

## What held

No lost position named a new entry. Events from a lost position were those from the order's, at fresh, surviving and horizon gateways, and a webhook's receiver that skips handled positions missed none.
Holds were accepted, refused and lapsed across the gap, and returns stayed within their payment. A false return of a left-out position was shown as a plain payment.
Statements, camt.053, net positions, cursors, `min_position`, proofs of balances, stretches, the TypeScript client and `bench --audit` were right.

## Not tried, and limits

It did not try pruning, lying validators or high load, and left coded history to `TestCodedHistoryIsRestartedFromBackups`.
By reading only: an order that follows none of an earlier one, because nobody knows of that any more, leaves out the same positions, and so uses that one's lost positions again.
An audit that meets a damaged copy of the order's own block names the first left-out position as the bad one.
That is left only where its header cannot be decoded, and the audit has no anchor: two bits of each of one such block's 2,434 bytes were flipped in turn, and only one, in its protocol, gave a wrong position.
Nothing before that block tells of the order. A part of `TestDamageToARestartOrdersBlockIsTracedPastTheLeftOutPositions` is expected to fail.
