# Pages, shares and old payments under faults

Date: 2027-01-10. Commit: 537f0ad. Status: current.

A model that tested instant payments, and had not written them, did this on real processes.

| Trial | Result |
|---|---|
| 134,039 payments in two runs, through a gateway and a standby on each side. Gateways were killed, paused, emptied and damaged (72 files), validators killed, and the log stalled. One to eight fetchers changed every 11 s, asked either gateway, and lost a tenth of their pages | Each had one verdict, the same for payer and payee. None was lost, came twice between changes, or came with other bytes. The payee's total was right |
| Three payers with the same 900 UETRs, and two kills of the payee | The first kept them. Pages had equal parts. Single messages, pages and 64 shares gave the same bytes |
| 8,271 messages of seven kinds, most of them changed at random, against the program before the checks were rewritten | Two reports differed, by a race for an account's last money. Against the real 537f0ad, 19 of 3,000 cases differed beyond the new wording of rejections; those that were read follow from logged rejections |
| 59 files as people save them | The same result, or a refusal of an empty file or a changed code |
| 24 copies of what the real e0575b3 paid, with other space and dates, in eight states of horizon and pruning | None was paid again |
| 2,500 payments a second for eight minutes | Each gateway took 174 to 223 MiB, with no trend |
| 18 lies of a proxy between `bench` and its gateways | Nine passed without `--audit` |
| 30 sound and odd calls of TypeScript's `pay`, alone and together | The same ends |

**Mended.**

- After a lost attempt, one bad call of `pay` left all the others of its request in doubt, and unsent. Those are now halved too, and keep their doubt. An unknown token cost 1,999 requests for 1,000 calls, and now costs one.
- `bench --audit` passed an `ACSC` for a payment that the log had refused, since it read only holds. `bench` also checks the agents and identifiers now.
- A gateway that indexed old payments within its horizon did not save them. After a restart and pruning it took no payment without a UETR.
- A switch from protocol 4 between two readings of the protocol could let an old copy pass unchecked. That was found by reading, and has no test.
- The guide said that 537f0ad ignores `limit`. It refuses it.

**Left.** *[Mended since.](instant-floors.md)* Without `--audit`, `bench` believes a status and a position that contradict no other payer's. It does not compare the payee's status with the payer's, and believes a delivery whose amount and text are changed alike.

**Not tried.** Lying validators, cuts, TLS, recalls in shares under faults, c7b185c, and memory above 2,500 payments a second.
