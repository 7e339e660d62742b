# H15: the draw never seated reserves that had once been missing

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the core found it, on real processes at 1 × 4 with three reserves. Three validators were each down for an epoch, and came back as reserves. Then two members died. The other five sealed
blocks, but no transfer committed in 14 epochs. A leader that called the others absent brought about the same.

**Cause.** A validator is *missing* until a batch of its own committee reports it, so a reserve keeps that mark, and so does a member of a committee that orders nothing. The draw seats no missing reserve in a committee that has f missing
members already. The real dead had no mark, since nobody reported on them, so nothing ever changed. By the code there was a second way to the same end: with fewer reserves than a quarter of a committee, only its first seats ever took one.

**Fix.** A committee is *stuck* if it has ordered nothing from one draw to the next. Unless it is benched, it then takes a reserve whatever the marks say. While one is stuck, the seats that take reserves are drawn by lot.
A liar gains nothing unless it can stop a committee for a whole epoch.

We did not let marks lapse, nor act on the first fenced slot. Either would seat a dead reserve in a working committee that has f dead already, and stall it (`TestADeadReserveIsNotSeatedAmongTooManyDead`).

**Test.** `TestReservesThatWereOnceMissingMendAStuckCommittee`, which fails without either half of the fix. In its 160 runs a committee works again after seven epochs at most.

**Cost.** A committee's record in the replicated state has a third value, so the state's hash and the draw differ from before once one has been stuck. That is within version 4 of the data folder, which no release has had.
A committee whose own members come back can have given a live one's seat to a dead reserve meanwhile, and then works some epochs later than it would have.

**What stays.** The leader of a network's only committee can keep its seat by calling f members and, one by one, all reserves absent. It must go on ordering, or it is deposed like any other. The log looks the same if they are really dead, and then
taking its seat would stall the committee. So the rule that [spreading the missing comes first](../spreading-the-dead.md) holds here too.

**Tried by another.** At 2 × 5 with one reserve, transfers went on through four waves of three kills, with restarts and a wipe, and the audit passed. With faults timed for it, the first commit came two epochs after an outage had
ended, and not 1.5 s. That is the cost above, and we keep the fix, since the old stall had no end. By reading, a benched committee counted as stuck, which it no longer does. The first tester's two scripts now commit after 20 and 23 s.
