# H2w: a submission outlasted its wait behind stalled uploads

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** An independent tester of the promises stalled 128 uploads of one token. One more request with `wait=1s` got its 429 after 15 s. Nothing was lost, and other tokens were served.

**Cause.** The wait for a place among a token's uploads had a limit of its own, and ignored the request's.

**Fix.** It ends with the earlier of the two. A free place is still taken after the wait has run out, so `wait=0s` submits as before. The tester's script now gets its 429 after 1.0 s.

**Test.** A request was held for 15 s without the fix. `TestSendersThatHaveStoppedGiveWayAndASlowOneDoesNot` now has that case.

**Cost.** A request with a very short wait gets 429 if all 128 places are busy for that moment.

**Tried by another.** At 0c9646c the first tester's script was run again. Behind 128 stalled uploads, a request got its 429 after 1.0 s with `wait=1s`, and after 10.0 s by default. Behind 127 it committed in 0.1 s. Nothing else was tried.
