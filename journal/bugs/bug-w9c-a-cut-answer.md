# W9c: after a failover, the command line kept part of a cut answer

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** A reader of the code suspected it, and a test with two HTTP servers showed it. A gateway died in the middle of a message, and its standby had none yet. `receive` was then given the cut
message, with no error. The search for the same mistake found a second: after a cut answer in JSON, its fields stayed beside the standby's. A look-up was `pending`, and yet had a position and an outcome.

**Cause.** Each attempt read straight into the result of the whole call.

**Fix.** An answer is read whole before any of it is kept. Submissions and other XML were read so already.

**Test.** `TestNothingOfACutAnswerIsKept`.

**Cost.** One more copy of an answer in JSON.

**Tried by another.** With 517eff0, on real processes, a proxy cut the primary's answer at seven places, with a close or a reset, for seven commands. All 98 printed the standby's answer, and all failed with an error when they had no standby.
When the standby had no message yet, `receive` said that none had come, eight times of eight.
