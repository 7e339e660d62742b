# 124: another committee of the lane shielded a censor

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** `TestAStandInDoesNotShieldACensor`, when it was first run under the latest protocol. It was listed as an expected failure.

**How it showed.** A committee's leader ignored one processor. It stayed for over 56 rounds in 3 seeds of 40, and a bundle waited for up to 6.7 s.

**Cause.** Members of a busy leader wait one turn for the writer's own copy of an alarm before they send theirs. Often the lane's other committee ordered the bundle in that time, and nothing counted against the censor.

**Fix.** Members send their copies at once if the leader's last two batches had a place for the processor and none of its bundles. An honest leader still gets two turns after those copies have reached it, so no processor can frame it more easily.

**Cost.** Such a leader gets a copy of one bundle from each member, a turn sooner. A faulty processor could already cause that.

**Left.** In 100 seeds the censor lasted 26 rounds at the median. In two, the log showed its successor only after 59 and 63 rounds: the change of view spoilt a header, and the committee was benched for a window.

**Tests.** That one, which no longer may fail, and `TestAMemberRemindsAtOnceALeaderThatServesOnlyOthers`.
