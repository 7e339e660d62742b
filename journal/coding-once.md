# A panel codes each volume, and the rest work out only their own shard

Date: 2027-01-09. Commit: 7d4aa38f. Status: current.

*The wide panel is now [only as wide as an outage needs](bugs/bug-116-one-late-volume.md).*

**The problem.** A profile of validators at full size gave coding 84 ns of a transfer's 478, without AVX-512. Each of 960 made all 240 shards and hashed them, to keep one.
Nearly all of that is for the descriptor's hashes, which let a reader or a repair tell a true shard from a liar's.

| Option | Verdict |
|---|---|
| Put coding off until the peak is over | The work is the same, and a wiped validator has hours of whole blocks to fetch |
| Each shard's four twins name its hash | About three shards of every volume have four lying twins. One false hash spoils every decoding that uses it |
| **f+1 signed vouchers, from a panel of an eighth more** | Certain, but most of the cost stays. The descriptor and the shards stay as they are, so nothing migrates and nothing depends on the panel's answering |
| Few coders, and each validator checks some volumes in secret | Those who find a false hash only withhold their claims, and dropping does without 80. To have more than 80 find it, over a quarter must check |
| Homomorphic fingerprints beside the hashes | Certain, whoever codes. But 128 bits take about eight passes over the volume, which is what Leopard takes. It is a new format, and honest validators could store different descriptors |
| The coders' ordinary claims as their word | No new message, but a descriptor would come two beats later, and so would safety. Each beat is 320 MB more for a wiped validator to fetch |
| The same with a small panel: 72 vouchers of 80, or 200 of a wide panel of 320 | Built first, and the cheapest, but not certain. [The patch](coding-once.patch) brings it back |

**Why the small panel lost.** The promise is that fewer than a third lie, wherever they sit, and that includes a panel. Above 216 validators, it left a descriptor uncertain. The liars have 72 of the 80 seats once in 2^92 draws, wherever they sit. The lot comes from the volume's last block,
so a lying leader can try more draws, but only for the second that it has. An attacker who could take over 72 named validators within seconds could misname shards. Even then each honest validator has a true shard, since it takes
no hashes that misname its own. A secret lot would shut that attacker out, but a unique signature costs a pairing for each voucher, which is more than the coding.

**Measurements.** `BenchmarkCoding960` times all that a keeper does for a volume of 780,000 transfers, on one core of a shared EPYC. The two designs ran alternately, six times each, with AVX-512. These are the medians and ranges.

| ns for each transfer, among 960 | f+1: 320 of 360 | Small panel: 72 of 80 |
|---|---|---|
| Alone, as before | 26 (24 to 29) | 25 (24 to 27) |
| One of the panel | 31 (29 to 32) | 25 (23 to 26) |
| One of the rest | 10.5 (9.8 to 12.1) | 5.3 (4.5 to 6.3) |
| **The fleet's mean** | **18** | **6.9** |
| Vouchers that each receives for a volume | 28 KB | 13 KB |

So certainty gives back three fifths of the gain. The guess was that a third of the old cost would stay, but checking 320 signatures adds 5 ns for everyone. Volumes under 10 MiB are not worth that, so each validator codes those alone.
The panel has 40 spare seats, since with 8 it would fall short whenever a fortieth of the fleet is down. The wide panel is now the whole fleet.

Earlier, on a busier machine, the small panel took this in three runs each:

| ns for each transfer | With AVX-512 | Without it |
|---|---|---|
| Alone, as before | 35, 30, 27 | 55, 52, 47 |
| One of the panel | 32, 31, 28 | 53, 54, 47 |
| One of the rest | 7.4, 6.0, 5.6 | 8.7, 6.7, 5.9 |
| **The fleet's mean, by the middle runs** | **8.0** | **10.5** |

Its blocks are nearer to the cache than a real validator's, which is probably why it shows 52 where the profile had 84.

Of the rest's cost, about half is packing blocks into the volume, which is one copy. The one shard and the 72 signatures share the remainder. Messages are not counted: about 15 questions and answers for a volume, which later volumes share.

`go test ./internal/protocol/shares -run ReachAll -committees 32 -v` runs 960 keepers in simulated time, with messages of 50 ms. With f+1 vouchers, 360, 720 and 545 code, and the waits are 7 s, 18 s and 8 s. With the small panel:

| Volume | Coded alone by | The last had it after |
|---|---|---|
| All are running | 80 of 960 | 7 s |
| The first after a region's death | All 720 | 18 s |
| The next, by the wide panel | 220 of 720 | 9 s |

On 16 real validators at 20,000 transfers a second, half of all volumes were stored with hashes that others had worked out, where the panel of 7 allows 56%. It has not run on 960 real ones.

**What is left.** While more than a tenth of the fleet is silent, three quarters of the rest code each volume, and all check vouchers, which costs about what coding alone did. A third that lies can keep that up for good.
The shard's weights are read off the library's encoder, from unit vectors, so `TestOneShardComesOutAsWhenAllAreCoded` would notice a change in either.

**What was wrong at first.**

- A validator took an answer only to its latest question. With short beats a round trip is longer than the pause between two, so it would have taken none.
- Rival hashes were to send a validator straight to coding. One lying coder could then have had the whole fleet code. The hashes with more vouchers now win, and only the count decides what is stored.
- Resting went by the volume in hand, so in a stall a young volume kept an overdue one waiting. `TestLargeVolumesAreDecodedFromParity` showed it.

**Tests replaced with the small panel.** `TestLiarsInThePanelsFirstSeatsSettleNothing` demands certainty at every size, where TestNoPanelIsCapturedAndTheWideOneOutlastsSilence, now removed, demanded odds.
`TestVouchersReachAllInTime` no longer bounds the wide panel, and keeps its limits of time.
