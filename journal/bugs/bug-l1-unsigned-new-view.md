# L1: whoever passed on a NewView could add to it

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** With 288 liars of 960 and honest leaders, nothing was sealed in 15 simulated minutes. With one tenure for each leader it still cost 34 s at 10 × 7, against a bound of 10.4 s.
An independent review of consensus found it.

**Cause.** A NewView had no signature, and the first valid one won. A liar that led the seal once hid a prepare certificate. In every later view, lying aggregators added a
report of it to the leader's NewView. Their rows were then locked to another header than the leader's.

**Fix.** The view's leader signs its NewView, and `internal/protocol/pbft` takes no other. A lying leader can still sign two, which spoils only its own view.

**Tests.** `TestOnlyItsLeaderChoosesTheReportsOfANewView`, and `TestAHiddenCertificateShownWithADraftCannotStopTheLog`, whose form with reports had, at 32 × 30, three blocks after 1.6 s. The simulator's
scenario `aggregators` failed 79 seeds of 100 before, and none of 150 after.

**Cost.** Messages are at version 5, so validators and clients must be replaced together. A change of view takes one more Ed25519 signature, and each member checks it.

**Tried by another.** Without the check of the signature, the test of the added report fails. By reading, the signature covers the instance, the view and every report, and
an aggregator passes on only its own verified copy. A liar can still show its hidden certificate to a later leader, which only denies that leader its second try. Nothing broke.
