# 601: an ordinary start could cut the first epoch short

Date: 2027-01-09. Commit: 42b16c1. Status: current.

**How it showed.** A model that looked for chance failures in CI started 134 networks of 4 × 7 on busy cores. One was in its second epoch after five seconds, though epochs were to last 30 minutes.
No promise was broken. But the epoch's one cut was spent, and a test that counts on its seats would have failed.

**Cause.** A quorum of the fleet seals the first blocks. Whoever starts a little later rejoins, and abstains in its committee for a window.
Both committees of one lane thus lacked their quorums until round 53. That is just over the window of 48 after which [a stopped lane ends the epoch](bug-125-a-thawed-validator-is-needed.md).

**Fix.** The log's first window does not count (`epoch/cut.go`). That changes only protocol 5, which no release has. The model of epochs may cut at any time, so it covers both rules.

**Test.** `TestALaneWhoseMembersStartedLateDoesNotCutTheFirstEpochShort` fails without the fix.

**Cost.** A lane that is really dead from a network's founding waits up to 2.4 s longer for other members. An uneven start after a blackout can still cut an epoch.
