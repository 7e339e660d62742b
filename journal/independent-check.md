# Checking real processes from outside

**Problem.** Tests by the code's authors share their blind spots. [`check/`](../check/README.md) was written from the
documents and `--help` alone.

**Choices.**
- Judge against the audited log, not by searching for a linearization: every answer names its position, so each is
  checked by one look-up. The price is trusting `audit` for the order and the signatures.
- Cut connections with nftables in one private namespace, knowing each by the dialler's group ID and the port. That needs
  no proxy and no change of addresses.
- A rule that had nothing to check fails the run.

**Runs**, on a machine that other work kept at a load average of 100 to 330, so no time here is a measurement.

| `go run ./check …` | Faults | Transfers | Result |
|---|---|---|---|
| `-seed 106175080` | 16, twice | 666,826 | Passed |
| `-seed 959136499 -committees 3 -committee-size 4 -rate 600 -epoch 3s -rounds 3` | 16, three times | 276,426 | Passed |
| `-seed 406630059 -committee-size 30 -rounds 1 -rate 1000` | 16 | 344,320 | **Failed** `progress` once |
| The same, with the fault below repaired and the bound in rounds added | 16 | 256,294 | Passed |

**What failed.** Two of 30 validators did not stop on a full disk. The fault shrank the file system once, and their disks
had room again: they logged no failed write, and wrote about 5 MB more. The likely cause is that the check's copy had
inflated a sparse checkpoint to 7.9 MB, which they then deleted. The fault now takes any room that appears, and expects the
same as before. The [review](protocol-review.md#tests-that-were-changed-after-they-had-failed) has a second opinion.

**Repeated on the finished code**, at 971ab1c. A second reader listed the promises again from the README and the guides. Most
that were missing are now under [not checked here](../check/PROMISES.md#not-checked-here). Two got checks: that a header's time
grows, and that a receipt with an added or repeated field is refused. Each run was made once, on 24 cores that other work shared.

| `go run ./check …` | Faults | Transfers | Result |
|---|---|---|---|
| `-seed 212106761` | 16, twice | 564,755 | All 19 rules held |
| `-seed 55649047 -committee-size 30 -rounds 1 -rate 1000` | 16 | 170,451 | All 19 rules held |

**On real machines**, at b8ec374: `check record -duration 230s` and `check judge`, with 4 × 30 validators on 30 two-core
machines in four regions 20 to 40 ms apart, and epochs of 10 s. The faults, beside the check's own on the gateways:

| At | Fault |
|---|---|
| 25 s | All 30 machines lose power, and with it every write that was not synced |
| 32 s | Again, three seconds after the validators were started |
| 65 to 90 s | One region is cut off |
| 100 to 125 s | Another's disks are held to 20 operations and 2 MiB a second |
| 130 to 155 s | A third's disks are full. All 32 of its validators stopped, and started again once there was room |
| 175 s | All lose power once more |

All 19 rules held, over 426,393 transfers and the logs of 12 validators ([output](../results/checks/real-machines.txt)). No
validator's log shows a panic or a distrusted journal, though a power loss also takes the last lines of those logs.
