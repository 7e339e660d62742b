# A revoked token could still revoke others

Date: 2027-01-10. Commit: 4767cf2. Status: current.

A model that tested revocations, limited tokens and the scheme's new events, and had not written them, held them to the guides.

## What it found

| Fault | Mend | Test |
|---|---|---|
| A revoked token with `administer` asked a gateway with a stale file, which was learning or cut off, to revoke another token. The gateway later logged that as its own, and so ended an honest token for ever | A wanted revocation remembers who asked. It goes out under that token's backlog, and lapses once the log has revoked every asker. The file's revocations have no asker | `TestARevokedTokenAdministersNothingAtAGatewayThatHasYetToLearnOfThat` |
| At a gateway that was cut off, the same token could begin a rotation under a key that it had left pending, since that lookup does not wait for the log | The gateway catches up first | The same |
| A revocation in the gateway's folder counted as logged. If the log lacked it, as it may after a restart order, it was never logged again | The folder's are only wanted, until the client reports them | `TestRevocationsThatTheLogLacksAreLoggedAfterTheSwitch` |
| Each revocation took two syncs on the client's loop. 16,382 stopped a gateway's payments for 26 s, and a gateway with an empty folder took 21.7 s to be ready | One sync of the folder serves for all: 2.0 s and 1.0 s, in one run each | None that is timed |
| A token with only `administer` could not rotate the key, in 537f0ad too. The check took the entry for a transfer | It names the kind | `TestARotationNeedsOnlyAdminister` |

For the first, a simpler mend was to wait for the present before refusing the token. But a gateway must refuse it in a stall too. Another was to keep refusing it and
only not log that, which leaves a thief able to shut honest tokens out of one gateway. The price of the chosen one is that an honest revocation which was never confirmed
is dropped if its asker is revoked first. `token revoke` also writes the file, whose revocations are never dropped.

## What held

- **The switch.** Four validators and four gateways of the real 537f0ad were upgraded and switched under load from four tokens. Three gateways had stale files, one of them a horizon, and one was left behind.
  Gateways were killed, paused and wiped. Before the mends and after them, 2,864 and 2,899 requests were judged against an audit. None was logged after its token's position or beyond its limits, and every result was the log's.
- **The limit.** The 16,384th revocation was confirmed, and the next got `inexpressible`. A stale gateway then still served that last token, as the guide warns.
- **A restart order** that suspends gives one event at the last position that it leaves out, from protocols 5 and 6, at a running and a new gateway.
- **Limits** held for permits, closures, chains, embargoes, redemptions, the authority's refusals, a pacs.002 and a camt.056.
- **Privacy.** A processor got no event or receipt of another's embargo or permit, and no totals.
- **A new bank** took an instant payment with no gateway restarted and one validator down. All 214 lists of participants, across its joining, its suspension and a wipe of the authority's gateway, added up to the money that there was.
- **Paging.** In a real Prometheus, `FleetMarginGone` and `PaymentsFailing` were firing 96 s after the faults began.
- **Files.** Of 46 rows around the rule for ambiguous rows, all went as the guide says. It takes `1,2345 BTC` as 1 and a reference, since that has four digits and no ISO currency. No amount was misread in 121 variants of two files.

## Not tried

Lying validators, a restart order that really loses a revocation's block, webhooks of the new events, and any fleet of over four.
