# 132: former keys that are stolen within the trust period

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** models that attacked the core and the client. **It is open.** Each part needs more of one roster's keys than the guarantees allow for.

**How it shows.** In the simulator, a thief with such keys deceives a new client or an empty disk, or fails an audit.

**Cause.** A verifier that has not seen keys leave cannot tell their signatures from true ones.

| Part | Why it stays |
|---|---|
| A new client that hears only the thief | It hears just what it would if the keys had never left: [the argument](bug-w8c-new-clients.md) |
| An empty disk with only genesis | Each log retires the keys of the other's handover: [the argument](bug-w8-retired-keys-and-validators.md) |
| A liar and a retired key finish an abandoned seal | Its signers may be those of a true seal. Without the rule that accepts it, the test passed. But a true receipt that the retired key had signed would then be `unconfirmed` from the day of the re-key, against what the documents promise |
| A rival roster fails an audit that has no later anchor | The audit could drop a rival that shows no handover. That was not built: if the true archives were down, a thief with both kinds of keys would get a wrong report in place of a failure |

One part was mended with [214](bug-214-anchors-and-a-second-log.md). A client whose anchor had an amendment gave that anchor up for a log without it, if the amendment had retired too few keys to matter. It now stops.

**Tests,** each with a part that is expected to fail: `TestAWriterThatHearsOnlyTheThiefIsNotDeceived`, `TestBothKindsOfRetiredKeysCannotMisleadAnEmptyDisk` and `TestAFewRetiredKeysCannotFinishAnAbandonedSeal`.

**Checked by a model that did not write it.** The argument holds.

**Cost.** Of the part that was mended, not measured. The others have no fix.
