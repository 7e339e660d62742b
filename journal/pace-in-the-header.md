# A header states its pace

Date: 2027-01-08. Commit: 9ed71e6. Status: current.

**Problem.** Headers commit to the schedule and to checkpoints, so the flight's 700 ms and a scan's 80 chunks a second were formats. No release could tune them.

| Option | Cost |
|---|---|
| Numbers in the roster | Each tuning is an amendment, and the rule itself stays frozen |
| Each validator paces itself | Leaders and writers no longer agree on which rounds are open |
| The header states the pace and the leader's running estimate | A liar bends the estimate a little in each header, and voters measure against the bent one |
| The header states the pace, and the state keeps the last 32 headers' times and rounds | 11 bytes a header, and 517 a manifest |

**Choice.** The last. Replay checks only that the timetable and the gate never go back, and that the flight fits the window. A voter compares the pace with its own choice.
Slack relative to the last flight would let a liar shrink it by a quarter in every header, so a fleet that keeps up has a fixed floor of three quarters (`TestALiarCannotAddUpItsSlack`).
A committee's leader already chose its batches' size by itself, from the flight.

A scan now copies 30 chunks a second. In an earlier trial at 150 million accounts, that rate added 22 ms/s of CPU where 80 added 45, and nothing to a height where 80 added 8 ms.
It was not measured again. Such a scan takes 153 s, so a restore needs 2.5 times as many blocks.

**Limit.** Two releases whose tunings differ by more than a quarter refuse each other's headers. A larger change takes two releases, or a voter's slack that is widened first.
