# Restarts and freezes in a wide fleet, checked from outside

Date: 2027-01-08. Commit: 447e5dc. Status: history.

**Question.** Starting, the roll call, replay and the writing of the log have all changed. Do these promises hold where not every validator is every other's neighbour?

- Nothing with a receipt is lost, moved or logged twice, reads never go back, and all audits agree.
- After a blackout, intact validators resume by themselves, in any order, a few seconds after a quorum has loaded.
- Those with empty or old folders rejoin if the rest are a quorum. Otherwise the log waits for `--trust-journal`.
- The frozen and the killed catch up, vote and become `complete`, also beside liars. No honest one exits or equivocates.
- A ledger of c7b185c opens whole, and can switch to protocol 4.

**Method.** Five new scenarios, which are not in the repository, used the clients and the unchanged judge of `test/black-box`. Each ran once, with seed 1 and rounds of 100 ms,
on five or six cores that were partly shared. The load was up to 1,000 transfers a second and payments of every kind. The last had 20,000 from `bench --audit`.
After nine of the returns, another third was frozen, so that every seal needed each returned vote.

**Result.** No answer was wrong or missing, and the audits agreed. Times run from the last start or thaw until all said that they vote.

| Fleet, and entries | Fault | All vote after |
|---|---|---|
| 12 × 7; 137,073 | Two blackouts in a row. Starting everyone took about 15 s | 3.5 s; 3.3 s |
| | Just a quorum returns: one by one; with one that has no neighbour | 5.8 s; 2.7 s |
| | A blackout, and a third are four minutes old; seconds old; wiped | 11.0 s; 5.1 s; 7.8 s |
| | One journal too few: nothing is sealed until `--trust-journal` | 10.3 s |
| 12 × 7; 14,841 | All start at one instant; again after three starts cut short, with a third wiped | 7.4 s; 10.4 s |
| 8 × 7; 220,724 | A third are frozen for 3 s; 20 s; 60 s | 1.5 s; 2.9 s; 7.5 s |
| | A third are killed five times while they catch up | 4.2 s |
| | Nine catch up beside nine liars; then a blackout. The worse of two sets of lies | 4.8 s; 8.8 s |
| 8 × 7; 90,443 | Leaving c7b185c; a third frozen over the switch; a blackout with that program's folders | 8.5 s; 2.0 s; 13.5 s |
| 8 × 7; 4,000,021 | A third are frozen for 3 s; 20 s; 60 s | 2.2 s; 4.6 s; 14.4 s |
| | Two losses of power, which drop unsynced writes, the first just after a thaw | 15.4 s; 15.2 s |

The second and the last ran again at 05c794a, which gives a replay less priority. No promise was broken. The times were 7.7 and 15.0 s; 2.3, 6.7 and 13.8 s; and 16.4 and 10.8 s.
But the longest wait under the heavy load was 46.6 s, against 21.2 s, while the longest gap was 18.7 s, against 16.6 s. Some transfers probably waited through both losses of power. That was not looked into.

**Small findings,** none of them mended:

- After a blackout, validators that share one clock warn of `clock_skew`, for a header from before it. The guide tells their operators to check the clock, unless others log it too.
- A wiped validator that is killed soon after it has restored warns that `a page of profiles is damaged`, on a sound disk. It fetches the page again.
- A thaw after 60 s took an eighth to a quarter of the time missed. `docs/reference/limits.md` says about a twenty-fifth, but these validators had a tenth of a core each.
- The judge does not count an entry of the kind `upgrade` as an amendment that was sent. So it reported B8 for the switch itself, at the position that `amend submit` had printed.

**Not tried.** Regions, delays, large states and coded history. `tidewater-liar` falsifies no testimony of a roll call.
