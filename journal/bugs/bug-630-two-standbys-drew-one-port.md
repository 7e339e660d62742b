# 630: two standbys of the black-box check could draw one port

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that read the checks for random draws. With the draw forced, a gateway ended with `address already in use`, which breaks G19.

**Cause.** Each of a scenario's four standbys drew one of 8,000 ports that it could bind, before any was started. Two of them meet in one scenario of 1,300, and CI runs four.
`dev` gives its ports from the same range, and its processes are down at that moment. That was first reckoned to fail 3% of CI's runs, which was wrong: their closed connections still held all but 2 of 161 such ports.

**Fix.** A network gives each spare port once, from below `dev`'s range. No limit has changed, and the product was right.

**Test.** None of its own: a list that is only popped cannot repeat.

**Cost.** None.
