# Nineteen contradictions in the manual

Date: 2027-01-10. Commit: be49c5a3. Status: history.

A model that listed the promises of 5151f1b8 from the documents alone found nineteen places where they contradicted one another. Another model then found out what is true of each.
Where the product is at fault, the promise stays, and the fault is a [known issue](../docs/reference/known-issues.md).

## The product was at fault

| The promise | Against it | How it was checked | Verdict |
|---|---|---|---|
| A rejection is logged before it is told, and nothing takes effect under its identifier | With a malformed identifier, nothing is logged | On real processes | A malformed one can never be paid, so that is harmless. But a sound one beside it stayed free. **Mended:** [1490](bugs/bug-1490-a-malformed-identifier-left-the-other-free.md) |
| A gateway says within 2 s that it is cut off, or that its disk stalls | Not while it learns | A new test, in simulated time | **Open:** [1491](bugs/bug-1491-a-learning-gateway-is-slow-to-say-so.md). The gateway's guide had given the 4 s as a rule, and now calls it a fault |
| A `TxId` cannot be used twice, even after a lost key | Not if its tagger is lost for good | The code, `messages/names.go` | **Open:** [113](bugs/bug-113-a-lost-key.md). The known issues had it only for earlier builds. They now have it for the authority's own messages, and for `--forget-lost-identifiers` |
| A retried key gets its first answer, or `forgotten` | After a lost key, a retry with a memo stays `pending` | The tests of [859](bugs/bug-859-a-paid-return-stayed-pending-after-a-lost-key.md), which were read | Mended there, but **open** for a gateway with a horizon and without `--keep-undated`, and wherever a tagger is lost for good |
| A payment commits within 46 s | After a blackout, waits reached 52 s. A lane can wait a minute for a draw | The results | **Open:** [888](bugs/bug-888-a-slow-return-from-a-blackout.md), [125](bugs/bug-125-a-thawed-validator-is-needed.md) and [126](bugs/bug-126-a-draw-after-many-deaths.md). The bound now links to them where it is first stated |
| No one member can stop the others, or cost them without bound | One return holds up a payee's events. One token stops its bank's messages | The bugs' notes | Both are mended for a gateway that has its folder, and validators that have their blocks. The rest is **open:** [291](bugs/bug-291-false-returns-hold-up-events.md), [895](bugs/bug-895-taken-signs.md) and [1320](bugs/bug-1320-one-payers-queue-ends-a-cursor.md) |
| A gateway needs 400 MB | One took 2 GB, and random keys 1 GiB more | The bugs' notes | Both were mended, by [297](bugs/bug-297-gateway-memory.md) and [127](bugs/bug-127-the-cache-of-shards.md), and the guide has its first figure again. The known issues have what is left |

## A document was at fault

| One place | Another | How it was checked | What is true |
|---|---|---|---|
| What 537f0ad rejected stays rejected | A delayed or corrected copy can be paid | The code, `messages/rejections.go` | The first holds for the very transaction, at a newer gateway. That build left the identifier free, and cannot be changed |
| `complete` means that all history has been checked | A start reads only the ends of tomes | The code, and [812](bugs/bug-812-a-copy-was-complete-without-its-tomes.md) | A tome was read back when it was bound, and is read again if its folder is a copy. No validator knows of rot until it next reads that part. The status port's page now says when each part was read |
| Only whoever froze an account can let money out of it | Its open holds can be accepted | The ledger's rules | Both are meant. A hold has left the balance before the freeze, and the authority can refuse it. The guarantee now says so |
| Deadlines and holds assume nothing of clocks | They need processors with true clocks | The rules of the seal | They are final, and end once, by the log's clock, whatever clocks do. Only that they do not end early needs more. The guarantees now tell those apart |
| A gateway's folder is only a cache, and its key the only file that cannot be replaced | Its taggers, and its access log, cannot be fetched again | The code of `escrow` | The second. Both guides now say so |
| After a revocation, every gateway refuses the token | One that lacks the list may say `pending`, and give earlier events | `TestARevokedTokenAdministersNothingAtAGatewayThatHasYetToLearnOfThat`, which was read | The second, since no gateway can act on what has not reached it. The guarantee is that nothing is logged, and that holds. The table now says the same |
| Validators resume a few seconds after loading, which takes 5 to 10 s | First receipts came after 32 s | [The trace](the-limits-on-a-cluster.md#a-blackout) | The 10 s are of one core, and four validators shared two. Both guides now say so. The missed target is 888 |
| A silent stream means that nothing has happened | One old return makes later events wait without bound | The code of `events`. `TestAGatewayGetsThroughManyEntriesFromBeforeItsHorizon` has old holds, which take the same path | Both. A stream that waits sends a comment, and ends after at most about 25 s. The guide had left that out |
| Receipts of any age can be fetched by position | A payee gets 403 for one of protocol 3 | [133](bugs/bug-133-others-data-can-be-read.md) | The second, which mends a leak. The first was only about horizons, and now says so |
| The known issues have every missed target | Three were not there | The results | The healthy p99, the highest rate and a validator's cores now have rows |
| A gateway that meets a second log exits at every start | It gave 503 in two runs of eight | The code: only a validator looks for `two-logs.json` | It exits when validators show it the other log. If they have stopped first, it waits and gives 503, which is no wrong answer. The guide now has that |
| `flight` falls below 20 in a slow fleet, and an idle one seals every second | It is 36, and an idle one seals every 650 ms | `tidewater dev`, with 4 and with 28 validators | The second. Four sealed 31 blocks in 20 s, each with a `flight` of 36, and 28 sealed 34 in a little more |
