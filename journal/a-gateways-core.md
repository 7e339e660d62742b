# What a gateway's core carries

Date: 2027-01-08. Commit: 1c8dd7f. Status: current.

**Problem.** The aim was twice c7b185c's transfers for each second of a gateway's CPU: 14,800 single ones, and 282,000 batched. Both are missed.

Three alternating runs, in a closed loop with random keys. The gateway, four validators and the load shared two cores of a busy machine, whose noise is as large as the gain.

| | c7b185c | Now |
|---|---|---|
| Single, on 2,000 connections | 6,600; 10,200; 6,700 | 9,000; 9,100; 12,500 |
| 16,384 in a request | 158,000; 206,000; 137,000 | 194,000; 179,000; 265,000 |

**Single transfers are bound by net/http.** A server that only reads each body and answers at the next tenth of a second did 17,000 to 18,000, so the aim leaves 10 µs for all else.
In the profile, system calls take 19% and the whole handler 38%, with no function of ours above about 1%. Reaching the aim would take another HTTP server, and the guards against floods are built on this one.

**Batches are spread wide.** The writer's loop takes 31%, reading JSON 21%, the collector 10%, the history 9% and saving keys 9%.

**Kept,** each too small to measure here: one context less for a request, a pool for its entries (a fifth of the bytes allocated), and keys printed without an allocation.

**Not kept,** in two runs each, against 7,800 and 8,400 single and 173,000 and 155,000 batched:

| | Single | Batched | Why not |
|---|---|---|---|
| Huge pages for the heap: `hugepages.Want([][]int64{make([]int64, 64<<20)}); runtime.GC()` at the start | 8,200; 10,200 | 151,000; 164,000 | Within the noise, and it relies on how Go reuses addresses |
| `GOGC=200` | 8,500; 8,300 | 193,000; 192,000 | Nearly twice the memory |
