# Slow seals, as a tester met them

Date: 2027-01-10. Commit: 9bea8d7. Status: current.

A model that tested agreement aimed faults at the changes of [nine down on slow hosts](nine-down-on-slow-hosts.md). It found no wrong answer, no loss and no lasting halt.
All figures are from the simulator, unless they say otherwise. "Before" is the commit before those changes.

## What it found

**A validator that was far behind voted late when it was needed.** It put off each fetch for a second. A turn is shorter, and each new turn began that second anew.
The test thawed f of each committee after 6 s, and killed f others up to 300 ms later. The longest gap between seals was up to 3.15 s where it had been 1.1 s, and 2.0 s where it had been 0.2 s.
It now asks at once when the draft is repeated, or is a successor's, which brought those back to 1.15 and 0.2 s.

**A quiet processor waits over 1.5 s in an overload that follows a high load.** These are its worst waits in each 4 s of an overload of 16 s, in the cost model, over two seeds.
The fleet is 4 × 7 on rough machines, at 400,000 a second and then five times its best rate.

| `provenShare` | Quiet wait | Rate after the first 4 s |
|---|---|---|
| 0.75 | 1.4 to 2.1 s | 530,000 |
| 0.5 | 1.2 to 1.8 s | 500,000 |
| 0 | 1.0 to 2.0 s, and under 1.3 s after the first 4 s | 470,000; `TestSlowSealsDoNotCutTheRate` fails |

At twice the best rate it waited under 1.5 s. With 4 × 4 on machines half as fast it waited up to 2.2 s at twice and 3.3 s at five times, and nearly as long with a share of 0.
Dividing the extra budget by the square of the strain did not help.

**Waiting for a committee that is nearly there costs more if its votes never come.** With four of ten withholding their commits in one of four committees, the longest gap grew from 0.65 to 1.8 s,
and with two dead leaders of the seal from 0.65 to 2.65 s. That is more liars than a committee tolerates.

**A writer's lanes queue behind one another under censorship,** as they did before. It raises an alarm only for its oldest bundle of all. With every committee's first f leaders censoring and round trips
80 ms longer, one bundle took at most 8.5 s of the bound's 13 s, and 7,000 transfers in all lanes took 21.5 s.

**Writers go round a committee for up to 13 s after its members have restarted,** in five seeds of eight. That costs only a longer wait for a slot.

**`TestLiarsCannotSteerWritersToThemselves` censored nothing that it timed.** With its seed, a censor ignores only processor 0, and the payer is processor 2. Its liars now ignore every bundle, and it passes.

## What held

- 700 fresh seeds of `check`, 40 of five named scenarios, 150 of `search` and 60 of `search --large`.
- The bound for one bundle, against leaders that use up each phase, delay certificates, choose the worst pace or close no rounds. `TestLiarsWhoUseUpEachPhaseStayWithinTheBound` keeps the first of those.
- Forty seeds of changing distances and pauses in networks of one and two committees, which have no stand-ins.
- Sixteen real validators, half of them 537f0ad, with clients of both releases at 2,000 a second. Leaders were paused, six stood still, all were upgraded, the protocol was switched, and more were killed.
  None of 190,389 answers was missing or wrong, and an audit of all sixteen agreed.

The tests of the pipeline in `epoch` now use the tuning of protocol 6 too. `TestTheFlightIsWhatTheFleetHasLatelySealed` holds the flight to within one round of the documented figure, where it had a wider range.

## Not tried

Nothing ran at 960 validators, and no overload ran on real processes. No mixed fleet had committees of ten or more, where a new leader waits for a committee for longer than voters of 537f0ad allow.
