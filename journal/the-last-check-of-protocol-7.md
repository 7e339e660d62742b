# The last check of this release

Date: 2027-01-10. Commit: 9693746c. Status: current.

Models that had not written the code did the checking, on real processes. Every one of them found a new bug, so more are likely.

## Every promise

One recorded clients' calls under faults, and judged 308 promises. Its rig ran four times, and every run but the first counts each failure.

| At | Held | Broken | Changed on purpose | Not exercised | Note |
|---|---|---|---|---|---|
| e4febcd3 | 263 | 12 | 7 | 26 | It excused three loads and two probes. A second model found four of those excuses sound, and that the fifth hid [1522](bugs/bug-1522-a-busy-minute-delays-a-deputy.md) |
| 140bb2d9 | 262 | 22 | 7 | 17 | Two seeds. It found [1501](bugs/bug-1501-pay-believed-a-gateway-that-missed-an-order.md) and [1503](bugs/bug-1503-an-abandoned-issue-outlived-an-order.md) |
| 3b286218 | 270 | 14 | 7 | 17 | |
| 9693746c | 268 | 16 | 7 | 17 | Other tests shared the machine. No code has changed since |

These were broken in the last run:

| Broken | By |
|---|---|
| No second log, no old disk votes, nothing confirmed is lost | [1405](bugs/bug-1405-a-cold-standby-consented.md) |
| At most once | [136](bugs/bug-136-a-faulty-writer-repeats-a-key.md) |
| Progress after healing, and true deadlines | [802](bugs/bug-802-a-snapshot-chose-its-witnesses.md), and [clocks that all share](bugs/bug-1360-clocks-drifted-ahead-together.md) |
| No member holds up another | [115](bugs/bug-115-one-payer-delays-another.md), and [1451](bugs/bug-1451-an-absent-bank-holds-up-a-file.md) |
| Nothing is submitted from beyond a horizon | [1450](bugs/bug-1450-a-forwarder-passes-on-a-forgotten-key.md) |
| Any number of gateways, in two promises | [1267](bugs/bug-1267-many-clients-of-one-key-evicted-each-other.md) |
| A bank that has lost its key goes on | [863](bugs/bug-863-a-suspended-authority-releases-nothing.md) |
| A learning gateway soon takes fresh keys | [1522](bugs/bug-1522-a-busy-minute-delays-a-deputy.md) |
| No older position | Across gateways, that takes `min_position` |
| A final answer once the faults have ended | In one load of five, seals took over 2 s for about 6 s, and standbys refused 82 calls. The cause was not found |
| A validator on a snapshot says so, in two promises | Once in three tries, it had not answered 10 s after its start. The log did not move meanwhile. The cause was not found, and its logs were not kept |

The last two had held in the run before. The job of 830 fails too, but counts for no promise.

Since the second run the checker takes three more kinds of answer, which the manual describes. A model that read that change found it looser than it should be in two ways:
it counts an identifier as spent by a request that got 401, 403 or 429, and it lets a stream end with a 500.

Five rolling upgrades from the real 5151f1b8 passed under faults at e4febcd3, with 4, 7 and 16 validators. Three more did at 140bb2d9, and each later run of the rig has one.

## The scripts that had shown bugs

Of 247 at e4febcd3, 217 held as they were. Those of 830, 863 and 115 still show their bugs. The other 27 no longer fit the product, mostly because a restarted fleet now waits for its processors.
A model adapted them, and they hold. It saw 26 of its copies still show their bug with the release that had it. Another compared each with its original. It found no missing step of the upgrade, and four weaker copies: those of 259, 275, 297 and 809.

At 9693746c, the 83 scripts of this release's bugs ran again. Of those, 77 held, two showed 830 and 863, and four were among the adapted ones. The older scripts were stopped after about two dozen, of which none showed a bug.

Of twelve heavy scripts, nine held at e4febcd3, on cores that other work shared. That of sixty processors still shows [881](bugs/bug-881-memos-cap-a-processor.md). That of 883 could not send its flood, and that of 853 was stopped after 25 minutes, so neither was judged.

## At full size

[The results](../results/README.md) have 960 validators, one machine and the hour's soak. They were not repeated after the fixes of bugs 1500 to 1521, of which only [1504](bugs/bug-1504-a-new-log-vouched-for-the-lost-one.md) and 1507 change what a validator decides.
