# Fences, or waiting as ISS does

Date: 2027-01-04. Commit: 8a5610f. Status: current.

*The choice stands. The figures, and the grace of 200 ms, are from before [waves](waves.md).*

In ISS the merged log waits for every slot, so one stalled committee holds up all the others until it has changed its view.
A fence lets the seal close that slot after a grace of 200 ms. An endless grace gives ISS's waiting with the same code.
Commit `dc6a97f`, 4 × 30 with its load on one 32-core AMD EPYC machine:

    scripts/measure.py --committee-size 30 --processors 60 --accounts 1000000 --rate 50000 --round 200ms --duration 10

Waiting adds `TIDEWATER_TIMING_GRACE=1h TIDEWATER_TIMING_SEAL=4s TIDEWATER_TIMING_RESUME=4s` to the environment. `--pause-at 6`
freezes a committee's leader for 3 s, and those figures are of the transfers due in that time. Each cell has two runs, in ms.
All were audited, with no answer missing or wrong.

| | Fences | Waiting |
|---|---|---|
| Healthy: p99 | 416, 568 | 414, 420 |
| Leader frozen: p99 of the other committees' transfers | **565, 639** | **958, 967** |
| Leader frozen: p99 of all transfers | 1,262, 1,245 | 1,360, 1,327 |
| Leader frozen: longest gap in receipts | 357, 366 | 905, 868 |
| Leader frozen: slots fenced | 2, 2 | 0, 0 |

A third pair with a frozen leader ran while the host was starving the machine of CPU. The other committees' p99 was 5,112 ms
with fences and 2,720 ms with waiting, and the median wait of either whole run was over 1.5 s. We do not take it as a comparison,
but we have not shown that fences do no harm under overload. No healthy run fenced anything, so the 568 is not a fence's doing.

Fences take about 360 ms off the other committees' p99, and do little for the stalled committee's own transfers. Waiting costs
about one second, not three, because the committee replaces its leader after 600 ms. Fences stay, mainly for the case that this
does not measure: a committee that has lost its quorum never changes its view, and waiting for it would never end.

## What the seal adds

Both columns have the seal. Its cost is the time at its leader from a round's last certificate to the seal, by the timelines
in `/blocks`. These are medians over blocks; the committees of 4 are from the runs in [scaling](scaling.md).

| Shape | Rate | The seal, ms | Median wait, ms |
|---|---|---|---|
| 4 × 30 | 50,000 | 63 to 81 | 295 to 389 |
| 1 × 4 | 200,000 | 9, 10 | 179, 190 |
| 4 × 4 | 200,000 | 24, 24 | 198, 199 |
| 16 × 4 | 200,000 | 55, 63 | 303, 310 |

At 4 × 30 that is about a fifth of the median wait. It is all computing, fsync and queueing for cores, since loopback has no
delay; between regions each of the seal's two votes adds its round trips.
