# 123: a leader of the seal can leave out three committees (open)

Date: 2027-01-09. Commit: c88b187. Status: current.

**Found by** [a seed of the simulator](../seeds-that-passed-by-luck.md).

**How it shows.** A lying leader of the seal leaves out three committees' batches, and stays. A sender that draws its committees at random waits beyond the bound.

**Cause.** One committee's lost batches count only so often against that leader, since they may be the committee's fault.
The real writer tells a lane's committees in turn, and so keeps to the bound.

| Tried | What happened |
|---|---|
| Counting every lost batch | One committee whose slots are fenced deposes an honest leader, and `TestALeaderThatLeavesOutBatchesIsDeposed` fails |
| Counting each certified view that is more than f beyond the log's, since one of those leaders is honest (the code was not kept) | No gain. In six runs at 16 × 4 and 16 × 7, the bundle still waited after three times the bound. Why was not traced |

**Why it is open.** Voters see the same when three captured committees hide their certificates from an honest leader. A rule that replaces the liar lets those depose every honest one.

**Test.** `TestALeaderOfTheSealCannotLeaveOutThreeCommittees` is expected to fail.

**Cost.** None, since neither attempt was kept.
