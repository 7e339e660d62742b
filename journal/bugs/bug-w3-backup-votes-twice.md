# W3: forty liars made a restored backup vote twice

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A validator started from a backup while the fleet ran, and for 2 s heard only 40 liars. It resumed, and voted on heights on which it had voted before.
An independent review that attacked the core found it.

**Cause.** It trusted its disk on the word of 40 peers, and after that ignored the seals that held its forgotten votes.

**Fix.** It resumes only once a quorum have said, since this start, that they are at its height. Until its nonce is sealed it looks for its own votes in every seal, and stops if it has forgotten one.
f+1 witnesses are too few; [the journal](../retired-keys-and-witnesses.md#witnesses) has the options. After a blackout, an old disk cannot be told from a new one, and counts as one of the f that may lie.

**Tests.** `TestFortyLiarsCannotMakeAnOldDiskVoteTwice`, `TestALargeFleetNeedsAQuorumOfWitnessesToo`, `TestAResumedValidatorStopsVotingWhenItFindsAVoteThatItHasForgotten`, and the model `spec/resume.m`.

**Cost.** After a blackout each validator must reach a quorum, not 40 peers. With 960 validators, after a loss of power that followed other faults, the log stood still for 27 s at ac7b2d9.

**Tried by another.** With 40 witnesses again, the test of the large fleet fails. If a resumed validator stops looking for its votes, the third test fails. By reading, no liar
can make an honest disk look old, since that takes a verified certificate with its vote. Nothing broke.
