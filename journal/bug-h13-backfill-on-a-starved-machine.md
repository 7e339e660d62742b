# H13: a wiped archive fell behind while it fetched old blocks (open)

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** In the [black-box check's](../results/checks/promise-list.md) scenario `unarchived`, seed 8301, at 32992f0. Ten validators shared one core of a busy machine. Two wiped archives rejoined in 3 s, and then fell
behind while they fetched 1,033 old blocks. They kept up again after 54 and 63 s, where the check allows 60. Nothing was lost.

**Cause.** Not known. Old blocks are checked on the protocol's goroutine, up to 128 a second, which is more than a tenth of a core can do. So [the higher rate of backfill](bug-t5-rate-of-backfill.md) is the first suspect.

**Why it is open.** It was found last. No fix has been tried, and no Go test shows it yet.
