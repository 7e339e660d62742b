# H1: a restart forgot the proof of its view

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Nobody lied. After an outage of 240 s and a restart, the log stayed down for 239 s more. After a blackout in three stages, five intact
validators of seven never sealed again.
Independent reviews of storage, of consensus and of stalls after healing found it.

**Cause.** While the log stands still, f+1 survivors go through view after view. A validator saved its view, since it may never go back, but not the
complaints that opened it. After a restart it could bring nobody to where it was, and the others had to time out in every view between.

**Fix.** A member saves the last f+1 complaints that it has obeyed, in committees and in the seal, and shows them to whoever speaks of an older view. They are
kept apart from a leader's call for its second try, which proves nothing to one that is further back. Keeping only the latest call was tried first, and
one liar defeats it. A liar gains nothing: it could always pass on true complaints.

**Tests.** `TestABlackoutInStagesEndsThoughTwoStayDown`, `TestARestartedValidatorBringsOthersIntoItsView`, `TestALiarCannotStrandAValidatorInAFarView`,
`TestTransfersCommitSoonAfterARestartInAFarView` and, on real processes, `TestABlackoutAfterAStallEndsInSeconds`. The simulator's scenario `outages` failed
14 seeds of 100 before, and none of 150 after. On real processes, after an outage of 40 s and a restart, the longest wait is now 3.6 s.

**Cost.** A new kind of record in the write-ahead log, and one certificate on disk for each view.

**Tried by another.** With the complaints not saved, four tests fail, and with them not shown, five. The case on real processes passed twice more. By reading, a member that
enters a view by its NewView or a certificate saves no proof, but a quorum has then reported, and some of those are in any quorum that is up. The fix held.
