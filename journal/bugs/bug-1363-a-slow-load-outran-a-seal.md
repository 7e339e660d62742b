# 1363: a validator that loaded slowly resumed before a running gateway could show its seal

Date: 2027-01-10. Commit: e0307b53. Status: current.

**Found by** a model that tested the changes to recovery since 5151f1b8. No release had it.

**How it showed.** Validators with `waive_silent` were set back to snapshots, and took over 2 s to load. They sealed a second log, although a gateway with a later seal had kept running.

**Cause.** The time of loading had come to count towards the wait of 2 s. But that wait is also the time in which a client dials again, and a validator listens only once it has loaded.

**Fix.** Loading counts only if half of the processors consent with sightings, or over a third of the fleet vouch. With a waiver, an unused log, no block or a restart order's header, a validator listens for the whole 2 s.

**Cost.** Those starts take as long as they did in 5151f1b8.

**Test.** `TestASlowLoadLeavesClientsTheirTimeToShowASeal` fails without the fix.
