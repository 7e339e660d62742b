# What a flood of each kind of entry costs a bystander

Date: 2027-01-10. Commit: 127d855b. Status: current.

**Problem.** A quota counts an entry's bytes, and the manual says that one processor's flood adds about half to others' waits. Bugs [882](bugs/bug-882-a-large-file-hides-other-payers.md), [883](bugs/bug-883-false-returns-hold-up-any-gateway.md) and [884](bugs/bug-884-frozen-accounts-make-everyone-wait.md) were entries that cost far more than their bytes.

**At validators,** tests now count the statements and the memory of each kind in a full book. No flood runs over 6.4 statements for a byte of work, and a plain transfer runs 4.1. Before, freezes ran 10 and revocations 15, and permits allocated 128 bytes.

**On real processes,** four validators, two gateways and the sender shared three cores. One processor sent another 80,000 entries a second for 8 s, and a third paid that payee three times a second. Each row is one run, before the single pass of 883. The payee paused for 0.1 s after each page.

| Flood | The payer's longest wait, s | From its receipt to the cursor | To the event | CPU of the payee's gateway, s | Of the validators |
|---|---|---|---|---|---|
| None, for 4 s | 0.06 | 0.00 | 0.00 | 0.2 | 0.9 |
| Plain transfers | 0.06 | 0.11 | 0.01 | 2.4 | 6.3 |
| With references | 0.08 | 0.12 | 0.02 | 3.8 | 7.6 |
| With memos | 0.13 | 0.12 | 0.08 | 6.2 | 8.5 |
| Chains | 0.06 | 0.12 | 0.02 | 2.6 | 6.4 |
| False returns | 0.09 | 0.12 | 0.09 | 9.0 | 6.3 |
| False recalls | 0.13 | 0.10 | 0.26 | 9.7 | 8.2 |
| Holds that lapse | 0.09 | 0.12 | 0.03, and 1.69 before | 7.0 | 8.6 |
| Attests | 0.07 | 0.00 | 0.00 | 0.6 | 7.3 |
| Openings | 0.09 | 0.00 | 0.00 | 0.6 | 7.5 |
| Permits | 0.06 | 0.01 | 0.01 | 0.6 | 6.4, and 13.4 before |

**Left.** This is about a sixth of the quota for plain transfers, since three cores carry little more. With memos and recalls the payer's wait doubled, while at most half a core was idle.
A memo or a recall costs a payee's gateway three to four times what a plain transfer does, so a whole quota of those needs several cores for each reader. No test counts a gateway's work for each kind.
