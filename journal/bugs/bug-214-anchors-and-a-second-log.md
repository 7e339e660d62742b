# 214: anchors did not stop a second log

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** Backups lacked a suspension that every anchor had. Validators sealed on, and the suspended processor was paid. Later they exited, and advised wiping their disks.

**Cause.** A validator could resume below its anchor. A client that was current believed any roster, even an earlier one.

**Fix.** A validator does not resume more than one block below its anchor's header, even with `--trust-journal`. It stops if others seal its nonce there, and keeps the proof.
A client holds the fleet to its anchor's header as to its own cursors. The advice is now to keep the disk.

**Not built.** Refusing to resume whenever the log lacks the anchor's roster. A blackout can take the handover's block from every disk, and that must need no operator.

**Tests.** `TestAnAnchorStopsAWriterOnALogThatLacksIt`, `TestALaterSealKeepsAValidatorFromResuming` and `TestAValidatorDoesNotRejoinALogThatLacksItsAnchor` fail without the fix.

**Cost.** A scheme that accepts such a log must move the anchors aside first, as the guide always said.
