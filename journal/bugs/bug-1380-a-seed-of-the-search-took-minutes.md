# 1380: a seed of the search took minutes

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** a model that ran fresh seeds of `tidewater-sim search`. It reported that seed 7640449 fails, and kept no output.

**How it showed.** Run alone, that seed breaks no limit, at this commit or at 5151f1b8, with or without `--large`. But it takes about 114 CPU-seconds, where a seed usually takes 0.15. A limit on the time may be what failed; that is a guess.

**Cause.** Its liars ask for hundreds of updates every 10 ms. A simulated validator proves them all, and the search counted each answer as one message. So the rule that ends a harmless plot after so much work never acted. A real node rations such reads.

**Fix.** Each update that is served counts as work.

**Cost.** A harmless flood of such requests is followed for a shorter time.

**Test.** `TestServedUpdatesCountAsWork`.
