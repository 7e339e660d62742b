# Slow work is charged to the processor that causes it

Date: 2027-01-10. Commit: 2a6d844. Status: current.

**Problem.** Bugs [115](bugs/bug-115-one-payer-delays-another.md), [290](bugs/bug-290-many-memo-keys.md), [291](bugs/bug-291-false-returns-hold-up-events.md) and [297](bugs/bug-297-gateway-memory.md) are of one kind.
Another processor decides what its entries cost my gateway, and everyone's entries wait behind that work. Each earlier fix made one such cost smaller, and none bounded it.
Reading the code showed more of them. A cursor's turns counted messages, so a payer whose messages each took a round trip still held up the whole page. One true return of an old payment held it until the log had been read again.
A page began with the oldest message, so a payer with many that cannot be expressed made every call an error.
And every memo scanned all processors' changes of keys up to three times.

**The rule** is that work is charged to its sender, and that only the sender's entries suffer once it has had its share. What they suffer depends on what the interface allows.

| Interface | The share | Beyond it |
|---|---|---|
| Messages by cursor | 100 ms of a page, and 1 ms for each message, whatever the cause. Old returns are judged in the background, one at a time for each sender | The payer goes behind the others, as it does after an error. No message changes |
| Events, webhooks, statements, searches and the Go feed, which have one order | 16 false returns of old payments, and one more a minute | No more blocks are read for it. Its old returns are shown as unchecked |
| Memory | The network's room for holds, from protocol 6 on | `over_quota`. A mirror then has at most 45 MiB of holds |

Memo keys are now indexed by processor, so one's rotations cost nothing for another's memos.

| Not chosen | Why |
|---|---|
| One budget for all senders | A flood would hide another's true return, which is [bug 111](bugs/bug-111-true-return-shown-as-a-payment.md) |
| Charge a stream by time, as a page is | A sound sender's true returns would become unchecked on a slow day. Only a proved lie is charged |
| Call a spent sender's returns false | One of them may be true |
| Unchecked messages | ISO 20022 cannot say that, so each would be a 422 |
| Cancel a slow judgement when its turn ends | With round trips longer than a turn, it might never finish |

**Effect.** In simulated time with round trips of 100 ms, 1,000 false returns in as many blocks cost at most 144 questions, where each had cost one. Reading ahead accounts for up to 128, and stops at the first lie.
Behind 2,000 messages that take 30 ms each, another payer's 2,000 are made within a second. By counting turns, that is a minute. Neither was measured with real processes. The scripts that first showed 111, 290 and 291 on real processes passed once each.

**Left.**

- 115: `after` is defined as the log's order, so nothing can pass a backlog there. A cursor can.
- In one order, a *true* return of an old payment still makes all later events wait for its receipt, and for the log since if the gateway [lacks its returns](bugs/bug-291-false-returns-hold-up-events.md), and so do returns of pruned payments, for a round trip to each 128.
- `TestFalseReturnsCannotHaveEveryOldBlockRead` asks `IsReturn` for verdicts without reading, and the part "in all" of `TestAMirrorTakesLittleMemoryForAHold` allows 7 bytes for a hold. Both are unchanged, and still expected to fail.

**Tests.** `TestFalseReturnsCostOnlyTheirSender` runs whole gateways. `TestASendersFalseReturnsHaveOnlySoManyBlocksRead`, `TestEachSendersReturnsAreJudgedInItsOwnLane`,
`TestAPayerWhoseMessagesAreSlowDelaysOnlyItself`, `TestMessagesThatCannotBeExpressedDelayOnlyTheirPayer` and `TestACallWaitsForAVerdictOnlyOnceNoPayerHasAnythingElse` cover the parts.
