# The last check of this release

Date: 2027-01-10. Commit: fc7daf4f. Status: current.

Models that had not written the code did the checking, on real processes. Every one of them found a new bug, so more are likely.

## Every promise

One recorded clients' calls under faults, and judged 308 promises. Of those, 263 held, 12 were broken, 7 had been changed on purpose, and 26 were not exercised. Eighteen that held have known issues which it did not try.
All of that ran at e4febcd3. Later commits changed only which gateways speak after a blackout, and it reran a part.

| Broken | By |
|---|---|
| No second log, no old disk votes, nothing confirmed is lost | [1405](bugs/bug-1405-a-cold-standby-consented.md) |
| A gateway that meets a second log stays stopped | [1453](bugs/bug-1453-a-deputys-lost-seal-was-overwritten.md) |
| At most once | [136](bugs/bug-136-a-faulty-writer-repeats-a-key.md) |
| Progress after healing, and true deadlines | [802](bugs/bug-802-a-snapshot-chose-its-witnesses.md), and [clocks that all share](bugs/bug-1360-clocks-drifted-ahead-together.md) |
| Nothing is submitted from beyond a horizon | [1450](bugs/bug-1450-a-forwarder-passes-on-a-forgotten-key.md) |
| Any number of gateways, in two promises | [1267](bugs/bug-1267-many-clients-of-one-key-evicted-each-other.md) |
| A bank that has lost its key goes on | [863](bugs/bug-863-a-suspended-authority-releases-nothing.md) |
| No older position | Across gateways, that takes `min_position` |

Three of its five main loads failed its checker, and it did not count those. Two met a documented change, by which a rejection spends both identifiers. In one, a gateway that had just been wiped opened an empty stream for a revoked token.
Two more promises failed once each on saturated cores, and passed when run again. Nobody has checked those readings.

Five rolling upgrades from the real 5151f1b8 passed under faults, with 4, 7 and 16 validators.

## The scripts that had shown bugs

Of 247 at e4febcd3, 217 held as they were. Those of 830, 863 and 115 still show their bugs. The other 27 no longer fit the product, mostly because a restarted fleet now waits for its processors.
A model adapted them, and they hold. It saw 26 of its copies still show their bug with the release that had it.

Of twelve heavy scripts, nine held, on cores that other work shared. That of sixty processors still shows [881](bugs/bug-881-memos-cap-a-processor.md). That of 883 could not send its flood, and that of 853 was stopped after 25 minutes, so neither was judged.

## At full size

[The results](../results/README.md) have 960 validators, one machine and the hour's soak.
