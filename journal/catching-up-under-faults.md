# Catching up under faults

Date: 2027-01-10. Commit: 228b6a09. Status: current.

A model that tested catching up aimed faults at [the one budget](one-budget.md) and [the one fetcher](one-fetcher.md). It found no wrong answer, and three ways to delay a validator or a client.

| Found | How it showed | Mended by |
|---|---|---|
| Those who shared a job raced for it with timers | Twelve callers on one thread had from 0 to 168 turns in 8 s. So peers that keep asking could shut one out | A line. They then had 67 to 74 |
| A request kept its place for an answer while it waited for the budget | With answers held in their places, sixteen requests for profiles stopped every replay, and sixteen for old blocks stopped clients. A voter's lost seal also waited behind its own repairs | Places for each kind, and a queue of its own for a peer's live requests. Up to 96 answers are now in memory, and not 48 |
| Three refusals in a row caused a restoration, however many had gone before | By reading, and then a unit test. Where 30% lie, about one request in fifty begins such a run | Each restoration in a row doubles the number, up to 24 |

None of the three was measured on a fleet. A replay's skipped checks of votes were right, and now have a test that fails when the condition is weakened.

**What held.** Validators ran as an ordinary user on three cores, mostly beside four to six busy loops. Every answer was compared with an audit of the log: 35.9 million, none missing or wrong.

| Fleet | Load | Faults | The slowest voted again after |
|---|---|---|---|
| 13, of which two lie and crawl; 3 million accounts; before the fixes | 10,000 a second | Restarts, wipes, freezes, old disks, kills while restoring, and a thaw that the log waited for | 4.1 s |
| 13, of which two lie; 40 million accounts | 60,000 | The same | 19.3 s |
| 13, of which seven are 537f0ad and one lies and crawls | 10,000 | The same | 7.9 s |
| 7; 40 million accounts | 150,000 | Frozen for 70 s. The machine was filled once a replay had given way | 7.6 s after that |

No restarted validator said that it voted below the height at which it was started, and all ended with their normal priority.
In simulated time, 300 restorations met 12,367 cut, padded, swapped, spoilt or late chunks, and all ended on the sealed balances.

**The replaced tests** are as strict as the rules that remain. `TestAWipedValidatorOfFullSizeVotesInTimeOnABusyMachine` is only arithmetic on a constant, and shows nothing about bug 116.

**Left.** A client's read of a coded block still depends on the budget: peers serve its shards out of theirs, and a validator's request keeps one of the four places for gathering while it waits. That was read, and not measured.
Not tried: coded history, profiles, narrow links, CPU quotas, the switch to protocol 6 during a restoration, and any larger fleet.
