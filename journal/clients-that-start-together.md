# Clients that start together share their old blocks

Date: 2027-01-10. Commit: a35f367. Status: current.

By a model that tested the changes which make a validator cheaper.

**Problem.** Four validators shared three cores, with 10 million transfers in their log. After a restart, sixty new clients were still connecting after 150 s, and once after ten minutes.

**Wrong guess.** The [one budget](one-budget.md) was suspected. But no client waits for it, and 537f0ad, which has none, did not connect them in 70 s either.

**Cause.** Each client follows two or three validators from the first block, and each of those streams read and hashed every block anew. With one thread, all reading [shares a third of it](entrance-review.md).
The rest was also reckoned as if the whole block were sent, and not a sixtieth.

| One run each, on a busy machine | Connecting, and a load of 2 s | Blocks found in memory |
|---|---|---|
| 537f0ad, and this code before | Stopped at 70 s | |
| The last 24 MiB of blocks are kept, and only the update counts as sent | Stopped at 50 s, nearly there | About a third: the clients stayed 130 blocks apart |
| And every other turn at the disk is for the lowest height | 23 s | Over nine tenths |

**Choice.** The last. Every update still waits for its key's quota, which pays for the whole block, and for the same third of a thread, so votes go first as before. The other turns go by arrival, so a client
that asks for the first blocks without end takes at most half of them. The price: followers who need the disk now have one place in the line for work between them, and not one each.

**What is left.** Cutting each processor's credits is now most of the work. Clients that start far apart in time, or that ask by `GetUpdates`, share nothing.

`TestAFullSizeValidatorRestartsWithinItsMemory` then passed on three cores in 117 s, with at most 1,491 MiB, and huge pages on request.

**Also tried.** Under 3,000 transfers a second, the chunks of two validators in four were cut off nine times in all, four of those in mid-scan, until neither had a sound checkpoint. Then all four were killed.
The log went on after 3 s, and an audit agreed with all 222,000 answers. A checkpoint that is cut in mid-scan now counts as complete, and displaces a sound one, until the patrol or a start finds out.

**Not tried.** Such damage with a pruned log, a kernel with huge pages always or never, followers of coded history, a mixed fleet, and forged signatures beyond the tests of the tables.
