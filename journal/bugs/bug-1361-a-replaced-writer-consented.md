# 1361: a writer that a standby had replaced consented to a second log (partly open)

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** a model that tested the fix of 801. It was what remained of [1061](bug-1061-a-gateway-that-lost-sight-consented.md).

**How it showed.** Half of the processors' writers died within a minute of snapshots of every validator, and their standbys took the payments. The validators were set back, the former writers were started first, and a second log was sealed.

**Cause.** A writer's folder did not know that it had a standby. And validators took its word even when their own log showed that another client had taken over since.

**Fix.** Each folder has an ID. A standby keeps telling the writer its own (`forward/beacon.go`), and the writer saves those with its sighting (`follow/standbys.go`). Its word names them and its generation (`wire/company.go`).
A validator counts that word only if the generation is its log's last, and each of those folders has answered too (`rejoin/tally.go`). The list is the writer's, so the snapshot still chooses no witness.

| Other option | Why not |
|---|---|
| Standbys log that they exist | Entries for ever, and the snapshot would choose the witnesses |
| The writer withholds its word until it has heard its standbys | It works with earlier validators too. But whichever gateway comes first must wait for the next knock, up to 5 s in a full fleet |
| Wait for a standby only for some minutes | Silence would be consent again |
| Go on without standbys if two thirds of the writers consent | All writers failing together is the likeliest form of this fault |
| A new version of the messages | The company fits in a field that such a word left empty, and 5151f1b8 passes over it. So no connection needs two encodings |

**Cost.** After a blackout, a processor counts only once the standbys that ran in the log's last seconds are back on their own folders. If over half of the processors have lost such a folder, or moved it, operators must give the waiver.
So must they if those writers died between sending a swap and seeing it. A standby sends two messages of about 60 bytes for each block, at most every 0.4 s, and it and the writer each ask an HSM for one more signature at their start. The seal's file has 52 more bytes in each slot.
Gateways and validators of 5151f1b8 keep the old rule. Only four standbys were named, [which was a hole](bug-1404-a-fifth-standby-was-not-named.md).
In the black-box scenario `blackout`, with four validators on two cores, the longest wait after everything was killed was 8.2 s for both of two seeds, and had been 7.8 and 8.1 s. Those include the time without power.

**Tests.** `TestAWriterThatDiedAsTheSnapshotsWereTakenDoesNotConsent` was expected to fail, and passes. `TestAWritersWordCountsOnceItsStandbysAreHeard` draws the standbys and the times, and has an ordinary blackout first.
`TestAWriterThatASpareReplacedDoesNotConsent` has the generation. All fail without the fix. `TestAWriterNamesOnlyTheStandbysThatRun` has a validator that forges and repeats beacons.

A clone of a standby's volume kept that ID too, so the original answered for it. A standby that hears its own ID from another run now draws a new one: `TestAStandbyOnACloneOfAnothersVolumeIsNamedToo`.

**Two holes in the first version,** which a model that tested it found on real processes. Nobody announced itself until the processor had written, though every folder has a sighting then, so a second log was sealed.
And a writer's folder that had been moved, which does not know its generation, passed for a deposed one, so a sound fleet waited. One that 5151f1b8 wrote last would have too.
`TestClientsOfAProcessorThatHasNotWrittenNameEachOther` and `TestOnlyASightingThatIsKnownToBeOfAnEarlierGenerationIsPassedOver` fail without their fixes.

**What no fix can mend.** In one run, the writer and every validator lose power together. In another, the writer dies as the snapshots are taken, a spare is first started after that and pays, and the validators are then set back. The spare and the other half of the processors stay away.
No disk that comes back was written after the spare began, so all who speak hold and hear the same in both runs. The first must resume without operators, so the second does. The case `after them` is expected to fail.

**A clone.** A standby on a clone of the writer's whole volume had the writer's ID and generation, and so a sighting. It now announces itself too, the writer answers its own ID, and the clone gives both up.
`TestAStandbyOnACloneOfTheWritersVolumeHasNoSighting` fails without that. A clone that never runs beside a writing original is a gateway that was set back with the validators.

**Open.** A standby that has been frozen or cut off for 2.5 s counts as stopped, and may thaw and take over. So may one that is slower than the writer to follow again after a stall. A model that tested this showed the first on real processes.
The writer cannot tell it from one that has been destroyed, so remembering it for longer makes a blackout wait for every standby that was lost in that time. A minute was tried, in `standbyTime`. It stops this second log, but ordinary blackouts then needed operators in 3 of the 6 runs of `TestOnlyWholeDisksGoOnWithoutAnOrder`, whose standbys stop some seconds before. It was not kept. `TestAWriterThatHasLostSightOfItsStandbyDoesNotConsent` is expected to fail.
