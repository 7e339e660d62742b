# A hostile review of the gateway, the ledger and the client

Date: 2027-01-05. Commit: a5cf302. Status: history.

A reader who wrote none of it read what had changed between `ce3d5c5` and `a5cf302`, before reading its tests: ISO 20022, claims and returns,
scopes, being current, the ledger's holds, suspensions and embargoes, the client, the switch of protocols, and the HSM. It took about ten minutes,
so it is one pass. The writer's own packages, the audit, the console and the TypeScript package were not read.

## Fixed

Each has a test that failed first.

| Finding | Cause | Test |
|---|---|---|
| **Money was lost.** A pacs.004 for a hold that was still open was paid, whatever its amount, and answered `ACSC`. In the test, a payee that had been paid nothing gave back 40 for a hold of 10. It was not counted as a return either | The zero value of an entry reads as a posted transfer, and stood for the end that the hold did not have. The return then named position 0, which made it a plain transfer. Now `PaymentOf` knows the zero value, and `Returns.Commit` refuses what names no payment | `TestInstantPayments`, returns of what was not paid |
| `Client.Return` of a position that the log had not reached made a transfer from `0:0`, and gave a misleading error | The same | `TestOnRealValidators`, payments |
| **A stream of events could skip up to 1,023** without a sign | The end of a hold looks up its reference. If that met a damaged file, the rest of the page was dropped, and the stream went on after the page once the file was rebuilt | `TestAStreamSkipsNothingIfItMeetsDamageHalfWayThroughAPage` |
| A message of 66 KiB made a gateway allocate 1 GiB, and one may be 15 times as large. It took a token with `pay` | Each of 1,000 transactions copied the group's header. Its size times their number is now bounded | `TestWhatTransactionsShareCannotMultiplyTheCostOfAMessage` |

## Not fixed at the time

These came from reading. The first, second, third and fifth have since been mended, each with a test: [W4](bugs/bug-w4-iso-20022.md),
[S5](bugs/bug-s5-scopes.md), [S5a](bugs/bug-s5a-former-memo-key.md) and [S6a](bugs/bug-s6a-waiting-without-a-pause.md).

| Finding | Why it matters |
|---|---|
| The settlement date is judged before the key is looked up, in the zone of `CreDtTm` if there is no `AccptncDtTm`. A payment that is sent again under a header with a more westerly zone can get `RJCT DT01`, though it was paid | A wrong final answer, for a sender that changes its zone between tries |
| A token with only `pay` can ask for the status of any payment to its processor by position, and test guesses of its amount and accounts, with a pacs.002 | The JSON calls take care to tell such a token nothing |
| If an amendment gives a processor a key with no sound memo key, others encrypt to its former one, which may be the stolen one. The roster does not check memo keys | `tidewater keygen` always writes a sound one |
| An amendment that switches to an unknown protocol stops any program that a validator shows it to, once it has its approvals, even if it is never logged | Operators must not approve a switch before all have upgraded, and cannot take an approval back |
| While reads of the history fail for another reason than damage, a message that waits for a hold's end asks again without a pause | One core for each such message, for up to two minutes |

Nothing was found in the ledger's execution, its table of holds, taking back a draft, the turns of returns, or the HSM.
