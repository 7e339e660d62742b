# 1448: a writer with five standbys consented to a second log

Date: 2027-01-10. Commit: e4f3008b. Status: current.

**Found by** a model that tested the core on real processes. A site with a writer and four more gateways failed as snapshots were taken, and a fifth standby elsewhere took over. The validators were set back, the site was started first, and a second log was sealed.

**Cause.** [A writer's word](bug-1361-a-replaced-writer-consented.md) has room for four standbys, and it passed over any further one in silence.

**Fix.** With more than four, the last place names a folder that nobody has. Validators wait for each folder that is named, so that word never counts. Neither they nor the message have changed.

**Test.** `TestAWriterThatCannotNameAllItsStandbysNamesOneThatNeverAnswers` failed without the fix.

**Cost.** A processor that runs more than five gateways or clients with folders has no say after a blackout. If over half of the processors do, each blackout needs the waiver. Naming them all would take a new message.
