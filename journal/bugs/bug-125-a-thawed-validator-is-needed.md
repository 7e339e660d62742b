# 125: a committee that needed a thawed validator waited past the bound (partly open)

Date: 2027-01-09. Commit: e7bd53e. Status: current.

**How it showed.** A model that tested under stress wrote a script for [H12](bug-h12-slow-after-a-long-freeze.md). A member misses 100 s of 40,000 accepted holds a second, and thaws as another dies. The bound is 8 s.

**Cause.** It must execute eight million entries before it votes. That alone took 8.3 s, and grows with the freeze. No pace makes every replay fit a fixed bound, so the committee must get other members.

**Fix.** Under protocol 5, a lane that has had no working committee for a window ends the epoch one window later (`epoch/cut.go`). The draw then seats validators that are there. No member can have voted beyond that end.
The next epoch has only the rounds that were cut off, and cannot be cut. Otherwise a leader of the seal that fences idle slots could have a draw every five seconds.

| Tried, once each, on a busy machine | A transfer waited |
|---|---|
| Nothing | 12.3 and 13.2 s |
| No pause between replayed blocks | 16.1 s |
| Asking for the next blocks while two answers wait | 20.2 s |
| **Cutting the epoch short** | 5.7 s |

The machine's other load rose during the second and third, so they show no loss either.

**Tests.** `TestALaneThatHasLostItsQuorumsGetsOtherMembers`, `TestALeaderOfTheSealThatFencesEverySlotGainsOneDrawForEachEpoch`, and the scenario `cut-epochs`. Of its first 400 seeds, 166 cut an epoch and none failed.

**Tried by another.** A lane that had stopped late in one epoch had the next cut at once, although its draw had mended the lane. The window now begins again with each epoch.
`TestANewEpochHasAWindowBeforeItIsCutShort` fails without that.

**Cost.** Liars can double the number of draws, and of quotas that count by epochs. A pending amendment takes effect at the cut, with 2.4 s of notice. The schedule's state has eight more bytes.

**Still open.** A lane that stops again in the rest of that epoch, a seal that itself needs the thawed validator, and protocols 3 and 4.
The validators of a region that was cut off also vote late, so that case of `TestFaultTable` is expected to fail.
