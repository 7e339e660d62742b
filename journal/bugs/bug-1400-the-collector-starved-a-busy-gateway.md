# 1400: the bound on a gateway's memory cut instant payments to a fifth (partly open)

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** the first run of `scripts/instant.sh 84000` on 32 quiet cores since [the fixes of 297](bug-297-gateway-memory.md). No release had it. Those fixes had been timed only on three cores, which was the mistake.

**How it showed.** Two gateways settled 18,400 to 19,900 payments a second, with waits of half a minute, in three runs. 5151f1b8 settled all 84,000 in the runs between them.

**Cause.** At that rate a gateway allocates 2.5 GB a second, and has about 230 MiB live. Two rules each left it 30 to 80 MiB for garbage: a small heap of 224 MiB, and the runtime's limit of 328.
So it collected up to 30 times a second and fell behind. Its queues then made each collection longer, and it never recovered.

**Fix.** The small heap has gone, so a gateway uses all the room under the limit. The limit gives way wherever the collector would otherwise scan more than one core can (`garbage/garbage.go`).

| Tried, three runs each | Settled of 84,000 a second | Most MiB | At 50,000: both gateways' µs a payment | Most MiB |
|---|---|---|---|---|
| 5151f1b8, beside the last row | 71,300, all, all | 949 to 1,491 | 177 to 195 | 787 to 804 |
| Just enough garbage for one core of scanning | 56,400 to 70,500 | 940 to 963 | Not run | |
| The small heap, and ample garbage beyond two cores | All | 769 to 839 | 248 to 272 | 584 to 683 |
| **No small heap, and ample garbage beyond one core** | All, with a p99 of 0.69 to 1.16 s | 765 to 862 | 195 to 213 | 351 to 353 |

The machine has no core to spare at 84,000, so half measures fell behind. With the small heap, a gateway at 50,000 went to and fro between the two paces, and had the faults of both.

**Cost.** At 25,000 a second the p99 is 330 to 358 ms, against 254 to 266 for 5151f1b8, which took 500 MiB. The sixteen clients of 297 bring a gateway to 334 MB, and filling its room three times to 354 MiB.

**Still open.** At 84,000 a second a gateway takes twice its promised 400 MB. To fit, it would need half the garbage or half the live heap. [The floors](../instant-floors.md) say where those are.
`TestAGatewayAtTheInstantPeakFitsInItsMemory` is expected to fail.

**Test.** `TestTheLimitNeverCostsMoreThanACoreThatItCouldSave` fails without the fix.
