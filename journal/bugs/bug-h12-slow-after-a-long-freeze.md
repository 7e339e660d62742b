# H12: thawed validators were slow to give their committee its quorum (partly open)

Date: 2027-01-05. Commit: f94e435. Status: current.

*A validator that hears of a later block now asks again sooner, so "within the bound" passes, in 1.6 s. See [faults at peak](../faults-at-peak.md). A long replay can still pass the bound.*

**How it showed.** On real processes at 3 × 4, with no stand-ins, two members of one committee were frozen for 80 s. After the thaw, its transfers waited 8.0 to 12.6 s in four runs at f94e435,
against 6.6 s allowed. At 0305e46 one run took 6.7 s.
Who found it was not recorded.

**Cause.** There are two.

1. A thawed validator's first requests for blocks go to connections that its peers have closed, or to itself. It is late, which stretches its timers eightfold, so each of those cost 2 s.
2. It replayed about 300 blocks a second, checking each one's signatures apart, and 1,600 were waiting.

**Fix.** It asks again as soon as the connection that it used breaks, and never asks itself while it is behind. It checks the signatures of sixteen blocks together, and so replays about 500 a second.
A liar that breaks its connection only makes it ask someone else sooner. In four runs of the same case, the longest wait was 3.0 to 4.8 s.

**What was tried first.** A cap of 2 s on the wait between requests helped in a simulated test, and showed no clear gain on real processes. It is still there.
Checking only the last seal of each answer would be quicker, but a liar could then have false seals stored, and served in receipts.

**Still open.** A replay takes about a twenty-fifth of the time that was missed. So if a committee without a stand-in needs members that were frozen for several minutes, the bound is passed.
A request that is lost with no break of its connection still costs 2 s.

**Test.** `TestARequestForBlocksIsRepeatedWhenItsConnectionBreaks`, `TestEverySealOfAnAnswerIsChecked`, and `TestAThawedValidatorSoonAsksAgainForBlocks`, whose part "within the bound" is expected to fail.

**Cost.** On a very slow link it may ask for the same blocks more often. One false seal costs it the true blocks of the same answer.

**Tried by another.** Nothing broke. One answer spanned an amendment that grew the fleet and replaced a key, once with true blocks and once with the old fleet's seals after the change
(`TestSealsThatAreCheckedTogetherEndWithTheirRoster`). By reading, signatures that are checked together have random weights, so false ones cannot cancel, and a peer is blamed only for its own blocks.
Broken connections cannot make it ask more often than every 25 ms, and that wait doubles from the fourth. The long freeze was not run again.
