# 267 and 126: draws counted on validators that were dead

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

*Protocols 3 and 4 now take no payments, as [a later entry](../old-protocols-only-replay.md) says.*

**How it showed.** A model that tested agreement killed two reserves of a fleet of seven. Draws seated both, and nothing was paid for three epochs. Joiners that had not started did the same.
In the simulator, a draw just after many deaths stalled a committee for epochs (126).

**Cause.** Only committees' leaders reported who was missing. Nobody reported on reserves, or on a committee without a quorum, and the draw took no news for good news. It also changed only a quarter of the seats, whatever it knew.

**Fix.** Protocol 5. Each header already names the votes for the one before, so the state now notes who has signed any of the last four (`epoch/attendance.go`). The draw counts only on those, and on whoever voted for the last batch of a working committee.
After the deal, a committee with too many others exchanges members, in any seats (`epoch/mend.go`).

**What was weighed.**

| Way | Why not |
|---|---|
| Take all who have not signed for dead | A seal has only a quorum. At 4 × 4 five may be left out, and there is room for four, so two who are known to be dead could sit together. A lying leader of the seal could also have honest members exchanged in half of the committees, with no fence |
| Never seat a reserve that has not signed | A slow one would never sit, and a single committee would stop moving. It waits only while a better one can move |
| Have reserves hail the seal's leader | That is a leader's word again |

**What a liar gains.** A leader of the seal can fence a committee just before a draw, and leave its honest members out of four seals. Up to two thirds of that committee are then exchanged for validators that the liar does not choose.
It can already leave out as many committees as it can treat so. Safety does not depend on seats, and `spec/epoch.m` lets the log choose any plan, so that model stands. `TestALeaderThatHidesVotesCapturesNoCommittee` plays that liar against the draw: operators' shares still bound its seats. The simulator's liars run under protocol 5 too, but none of them aims at this rule.

**Tests.** `TestDeadReservesCostNoCommitteeItsQuorum`, `TestJoinersThatHaveNotStartedCostNoCommitteeItsQuorum` and `TestTheFirstDrawAfterManyDeathsGivesEveryCommitteeAQuorum` fail under protocol 4. Both scripts hold: the longest wait is 0.1 s, and was 24.

**Tried by another.** In a quiet network, validators that died 6 s before a draw were still seated together: an idle committee reported every 4.8 s, and on the batch before. Leaders now report every 0.6 s in the last 2.4 s before a draw.
`TestAQuietNetworksDrawKnowsOfRecentDeaths` fails without that.
That tester also had the dead seated together by renaming regions, which made everyone count as changed (`TestRenamingRegionsHidesNoDeath`). And reserves that were known to be dead
were seated so that a quarter would move, which left no vote to spare (`TestReservesThatAreKnownToBeDeadTakeNoCommitteesLastSpareVote`). Both are mended. Upgrades from e0575b3, of protocols 3 and 4, kept all 19,072 answers.

**Cost.** A byte of state for each validator, and up to four more empty batches for each committee in an epoch. After faults, more than a quarter of a committee may move, and some change their column.

**Still open.** No draw knows of deaths in the 3 s before it, or after it. A committee that they leave without a quorum waits for the next draw. A reserve that died unseated looks like a slow one, and may be seated once, within f. Networks of protocols 3 and 4 keep the old draws until they switch.
