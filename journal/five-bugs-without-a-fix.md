# Five bugs that have no fix, read a second time

Date: 2027-01-09. Commit: 00ed76cc. Status: current.

**Problem.** A study argued that five known bugs cannot be fixed. A model that had written none of it looked for a design that ends or narrows each. It built none, and its figures are estimates.
Every conclusion holds. Three of the arguments claimed too much.

**[132](bugs/bug-132-former-keys-within-the-trust-period.md), stolen former keys.** The two worlds give a new verifier the same input, so only other input helps.

| Design | Why not |
|---|---|
| Vote keys that evolve | The study says that a lost disk needs a copy. It does not, since an amendment can give a new key. But erasing an evolved key is the same act as destroying a replaced one, and nobody can check either |
| A fresh signature of the authority at each start | That is an anchor. To demand it would stop every new client while one party is down |
| Waiting for every validator | One that is down would stop every new client |

The argument covers only the first of that entry's four parts. The others need more of a trusted roster's keys than may be faulty, so the same assumption excludes them. A shorter trust period narrows all four.

**[136](bugs/bug-136-a-faulty-writer-repeats-a-key.md), a repeated key.** Validators need not keep every key. They could keep one root for each processor, and each entry could prove that its key is absent.
After a day at full load that is about 1 KB and 70 hashes for each transfer, where a validator has 2.5 µs. Each bundle would wait for the one before, and no writer could have a horizon.
And a writer that lies can still pay again under a new key. So the cost is not bearable, and the gain is small.

**[106](bugs/bug-106-later-rot-stayed-hidden.md), a destroyed profile.** What is left concerns only profiles that were imported at the founding of a test network. A hash cannot give them back.
But "destroyed" is too narrow for coded ones: `node import` does not read those, so their shares on removed validators' disks are of no use.

**[227](bugs/bug-227-ended-hold-looks-open.md), the end of an old hold.** The state shows that a hold is no longer open, and not whether it was paid, so it cannot answer. But the study took pruned for destroyed.
A gateway that has kept its whole history knows the answer. And `node import` now brings pruned blocks back from a backup or an auditor's export, where the gateway's search should find them. Nobody has tried those two steps together.
Meanwhile the status is `PDNG`, which is late and not wrong.

**[133](bugs/bug-133-others-data-can-be-read.md), numbers of accounts.** Any design must tell a payer that an account does not exist, or keep its money.
Random 32-bit numbers hide nothing, since the share of probes that hit gives the count. Longer ones would change every account's name, and put a hash table in place of the array of balances.
A processor can blur its own count today by opening spare accounts, which a payer cannot tell from those in use. Every probe is in the log, under its sender's name.
