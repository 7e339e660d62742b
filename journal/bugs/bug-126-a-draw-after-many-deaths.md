# 126: a draw just after many deaths stalled a committee (partly open)

Date: 2027-01-09. Commit: f26f265. Status: current.

The simulator showed it. Its cause, fix and cost are [those of 267](bug-267-draws-count-on-the-absent.md), and its test is `TestTheFirstDrawAfterManyDeathsGivesEveryCommitteeAQuorum`.

Deaths in the last seconds before a draw, or after it, can still stall a committee. If that stops its lane, [the epoch is cut short](bug-125-a-thawed-validator-is-needed.md).

**Still open.** A lane that stops again in the rest of that epoch, and all draws of protocols 3 and 4.
