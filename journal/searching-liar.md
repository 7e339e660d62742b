# A liar that searches

Date: 2027-01-05. Commit: 370b1fa. Status: current.

## The problem

The simulator had about forty liars, each written for one attack, and their seeds had stopped finding anything. One
review then found seven attacks on progress by hand, most of them by a single validator. None needed a forgery. Each was a
well-formed message with one field at the edge of what receivers accept, or an honest message at a dishonest rate.

## The options

| Option | For | Against |
|---|---|---|
| More liars by hand | Each is exact, and cheap | It finds what its author has thought of |
| Changing bytes, as the `mutator` does | Knows nothing of the protocol | Nearly every change breaks a hash or a signature, and gets its sender shunned for the rest of the run |
| Fuzzing guided by coverage | Finds rare branches | These attacks take the usual branches. What is unusual is a wait |
| **Plots drawn by reflection, and climbed by the wait that they cause** | Covers a new message unasked; a failure is a few lines that can be read | Blind to attacks that need several exact moves before they do any harm |

## How it works

    go run ./cmd/tidewater-sim search --seed 1 --seeds 10000 --save /tmp     # about 0.15 core-seconds for each
    go run ./cmd/tidewater-sim search --plot /tmp/272.json                   # one of them again, with a trace

A *plot* is a network, a load, a set of liars within the tolerated number, and two to eight *moves*. A move ignores, withholds, delays or
alters what a liar's honest core hears or says, or invents messages at up to thousands a second. A processor is with the liars.
Kinds come from the wire's own list and fields from reflection. Values are the extremes of a type, and the edges of the protocol's
vocabulary, such as "each open slot" or "its far turns". Digests, results and signatures are then made to fit, and the coalition
gathers the votes. Honest validators pay for messages, bytes and signatures at the [cost model](cost-model.md)'s prices, through
a fair queue like the node's. The liars begin within the load, and stop in the end.

| Verdict | The limit |
|---|---|
| Those of the referee | Safety, as in every run |
| `censorship` | The published bound, on one bundle |
| `no receipt`, `stale client` | The same bound, on the library's oldest transfer, and on a block that it lacks |
| `unaccounted` | The same, counting a tenure only for liars that really led. In a small network the published bound has room for any attack that needs no office |
| `tenure` | No liar holds the seal for over 2.4 s without sealing |
| `deposed` | A processor alone has no leader replaced |
| `scar` | Within 10 s of the liars' stopping, the median wait is at most twice what it was |

A plot that uses up 40% of a limit is varied for as long as that does more harm. One that fails is shrunk to the moves that matter.

## What it rediscovered

These are seeds 1 to 12,000 at this commit, whose rules of progress were still those of ce3d5c5. They were sorted by their shrunk moves.

| Attack, as found by hand | Seeds that failed | For example |
|---|---|---|
| Forwarded Hellos use up a member's allowance | 4 | 2657: `invent Hello, every 100ms, 64 copies` |
| Leaders of the seal ride the back-off | 8 | 4261: `withhold Draft`; 11385 calls second tries |
| An early draft slows writers for good | 6 | 1566: `invent Draft; Header.Time: 1.4s later` |
| Censors outlast the bound | 7 | 4841: `ignore Submit`, idle, with epochs of 8 s |
| A draft of missing batches turns the fleet on its next leaders | 0, and 1 in 100,000 | 39856: `alter Draft; Closings: every open slot, with a batch that nobody has` |
| *New:* epochs of four rounds | 46 | 21: almost any disturbance will do |
| *New:* a client whose sources all fall silent | 2 | 6543: `withhold everything` |
| Not diagnosed | 1 | 2505: a scar of 349 ms against 166 |

Of seeds up to 100,000, only those were run whose first plot had the moves of an attack that was still missing: 813 of them.
**Three attacks were not found:** junk offers that take up every leader's room, a processor that deposes leaders, and two sources that
hold a client in the past. Written by hand as plots, each fails on some seeds. So the verdicts and the language suffice, and it is the odds
that do not: the first two need five or six choices to be right at once, and show no harm until they are. False attendance and a source
that is never dropped broke no limit, even by hand, in networks this small.

## What it found in the new rules

Fresh seeds found little. Combining saved plots (`tidewater-sim search --seeds 3000 internal/lab/sim/testdata/plots/*.json`) failed
about ten times as often, and found the worst defect. Each has a test, or a plot in that folder.

| Finding | The rule now |
|---|---|
| Liars put the complaints together and showed them first, so no new leader asked for reports, and the seal stopped for good | A leader announces its view whoever has shown it the complaints |
| In short epochs a deposed leader came first in every plan | An epoch begins past those who were deposed, by the log and by members' own views |
| In epochs of 200 ms no writer could learn a plan in time | An epoch lasts at least 800 ms |
| Censors were judged by blocks, and kept the log idle or slow | An overdue bundle hurries the seal, keeps its age across epochs, and ages by each idle turn |
| A slow seal lengthened its leader's next deadline, to 3.2 s | The wait for slots is part of a tenure |
| Voters who alone had seen four wrongs withheld their votes for 19 s | One refused height that is sealed anyway forgives a wrong |
| An aggregator that failed got its row back for being near | Not for 20 s |
| A writer replaced its silent sources one at a time | All at once |
| Each liar in a row of the seal's leaders left a locked header, and so brought back those before it | Leaders that a seal has passed get no second turn |
| Nine successors said that they were ready, and stayed deaf | Complaints go to the second eight before the first are tried again |
| A censor filled its batches with junk, to seem busy | Only bundles that are logged count as load |
| A header named a slot of a view that its committee had left | No such slot is drafted or shown |

Two more came from reading the code for [docs/internals/liars.md](../docs/internals/liars.md): a request for a batch now pays for its bytes, and a repeated
vote no longer makes an aggregator repeat its sum at once.

**It is not clean.** Before the last of those rules, 16 of 61,618 fresh seeds failed, and 5 of 2,511 combined ones. A sweep of 15,000 at ac7b2d9 was stopped early, and had failures too: seeds 9712737 and 9712740 are two.
None broke safety. These were seen, and are not known to be mended:

- An honest leader of the seal can be replaced because its aggregators lie. If a long row of liars follows it, the bound has no allowance for them.
- A committee's leader that proposes for every open slot leaves them locked, so its successor can order nothing for a window.
- When liars lead every committee, censor and are also slow, the bound for committees of four is missed.
- A committee that changes its view spoils the header under way, and is benched for it just when it has an honest leader.
- An aggregator that its row shuns can keep its place, and doubles the wait until the shunning ends.
- A leader of the seal that speaks only to some validators leaves them at different heights, and lasts for over a tenure.

## What it cannot find

- Whatever needs a full-size fleet or a full load. Networks have 4 to 64 validators, or 128 with `--large`, and twenty transfers a second.
- Lies to a validator that is starting or restoring. No honest validator fails here; the scenarios `catch-up` and `forkers` have that.
- Anything in the node's or the mesh's own quotas. It has their fair queue, and nothing else of them.
- A new message that has a signature is sent with a false one, until `author.complete` is taught to sign it.

## Wrong guesses

Signatures were expected to be the cost, but one process verifies each only once. Floods were, until each burst became one event. The
published bound alone missed the Hello flood in all 24 plots written for it, which is why `unaccounted` exists.
