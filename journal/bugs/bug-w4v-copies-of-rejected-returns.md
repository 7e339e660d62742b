# W4v: copies of many rejected returns were pending before their wait had run out

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** An independent tester of [W4q](bug-w4q-a-large-copy-stays-pending.md) noticed it. Sixteen pacs.004, each with 1,000 returns without cover, were sent again together.
Of the 16,000 statuses 13,465 were `PDNG`, after 10 s of a wait of 30. No status was wrong.

**Cause.** Only validators can say what a rejected return was. The returns of each payment asked them by themselves, all at once. The client takes 4,096 reads, and refused the rest.

**Fix.** A message first submits its returns, and then goes through their results in turn while the next are read ahead, as it does for payments.

**Test.** `TestCopiesOfManyRejectedReturnsGetTheirFinalStatuses`, on real processes. Without the fix, 2,489 of its 6,000 statuses were final. The tester's case now gets all 16,000 in 6 s.

**Cost.** If the wait runs out while a message's returns are still being submitted, those that were rejected in an earlier copy may be `PDNG` in that answer.

**Also tried.** A rejected payment was sent again, in JSON and as a pacs.008, after its block had been pruned and its account had been given cover. It got its first answer, also after a restart
and from an empty folder with one archive down. With every copy of the block destroyed, it got its first answer or stayed pending. It was never paid.

**Tried by another.** On real processes, 4,000 returns, 3,500 of them without cover, were sent again after cover had come: each twice and once altered, shuffled into twelve messages at once. All 12,000 statuses were right and final within 4 s,
also at a standby, and from an empty folder with a validator frozen. Nothing was found.

**Under protocol 4** a receipt shows no neighbours, so the test needs 6,000 of them. With 32 read at once it took 43 s, and beside another network its copies missed their wait of 45 s. With 128 it takes 17 s.
