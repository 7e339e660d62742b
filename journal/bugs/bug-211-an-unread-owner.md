# 211: one failed read of the file `validator` gave up the votes

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested losses of power and failing disks found it. After a blackout, two of four could not read that file at one start. They said `journal_intact=false` at every later one, and the log stayed stopped.

**Cause.** An unread mark was treated as a damaged one, and the next segment made that verdict durable.

**Fix.** Such a start begins an interim, and leaves the newest segment as it is. In a stall it starts again once it can read the file.

**Tests.** `TestVotesCountAgainOnceTheirOwnerCanBeRead`. `TestEveryFailedCall` is for the whole kind of mistake: it begins a fault at each call of the file layer in turn, for that call, its file or its folder, heals it, and requires all that was stored.

**Cost.** None.

**Not taken.** Stopping the start would make one bad sector need an operator.
