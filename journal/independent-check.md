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
