# 126: a draw just after many deaths stalled a committee (partly open)

Date: 2027-01-09. Commit: f26f265. Status: current.

The simulator showed it. Its cause, fix and cost are [those of 267](bug-267-draws-count-on-the-absent.md), and its test is `TestTheFirstDrawAfterManyDeathsGivesEveryCommitteeAQuorum`.

**Still open.** Deaths in the last seconds before a draw, or after it, and all draws of protocols 3 and 4.
