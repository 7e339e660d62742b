# 274: a passing read error gave exit code 2

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested failing disks.

**How it showed.** One failed read at a start gave the code after which systemd does not restart.

**Cause.** Every error in loading counted as one of configuration.

**Fix.** The one place that chooses the code asks `durable.IsFault`.

**Test.** `TestAFailingDiskIsNoErrorOfConfiguration`.

**Cost.** None.
