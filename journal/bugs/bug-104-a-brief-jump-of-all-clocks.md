# 104: a brief jump of all clocks stopped the log for as long as the jump (partly open)

Date: 2027-01-09. Commit: 2e56cfb. Status: superseded by [silence is not consent](../silence-is-not-consent.md).

**How it shows.** [The earlier entry](bug-h10-fast-clocks.md) has the symptom, its finder, its cause, and the proof that no rule mends every case.

**Fix.** A running validator compares its wall clock with its monotonic one. After a jump of over 15 s ahead, it neither drafts nor votes for a header for 15 s (`pacemaker/jump.go`).
The doubt ends sooner if the clock goes back, or if a seal agrees with it, so one validator's true correction costs nothing.

**What was weighed.** Going on by the old time meanwhile would need no pause. But after a true correction, or a suspension of all machines, payments would post after their real deadlines.

**Tests.** `TestClocksThatAreBrieflyFastDateNoHeader` fails without it. `TestATrueCorrectionOfAllClocksNeedsNoOperator` and `TestAValidatorWhoseClockIsPutRightVotesAtOnce` show the rest.

**Cost.** A true correction of over a third of the clocks at once stops the log for 15 s.

**Still open.** An error that lasts longer, or that is there when validators start. `TestTheLogGoesOnAfterClocksThatWereAllFast` is expected to fail. So is the black-box scenario `fast-clocks`, in exactly three promises.

**A slow drift** is mended by [1360](bug-1360-clocks-drifted-ahead-together.md), which also shows why clocks that the processors share cannot be.
