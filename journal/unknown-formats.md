# Stored files outlive the program that wrote them

Date: 2027-01-08. Commit: dbe4538. Status: current.

**The problem.** A build with only the headers' version raised deleted the newest segment of a folder of c7b185c. A record that did not decode counted as damage,
and a segment without a sound block was deleted. Manifests, indexes and a gateway's files went the same way. No test opened anything that an earlier program had written.

**The rule.** The checksum decides. A wrong one is damage, and heals. A sound one over bytes that do not decode is `format.Unknown`, and stops the start.

**Options for leaving the folder as it was.**

- *One version for the whole folder.* It is cheap, but depends on someone raising it with every inner format, which is the mistake that was made.
- *Read everything first.* An archive reads back about 200 MiB/s, or 45 minutes for each day of log at full load.
- *Read first what the start would read anyway.* Chosen. `store.Open` only reads. `Load` then reads the highest block, and up to 32 MiB of the finished segments since the newest checkpoint,
  before the first write. An unknown block elsewhere stops the store when it is met. Its file is kept, but a new segment has been begun by then.

**What failed.** The first survey ran in `Open`, over any 32 MiB. `TestStartReadsLittleOfThePast` refused that, so the writes moved later instead. Another network's folder is now left untouched too.

**Traps.** The CRC of no bytes is zero, so a sector of zeros was a sound, empty value. It now counts as damage. A frame in a payload cannot pass for one, since only the disk knows the salt.
What peers send was decoded by the codec that reads it back. By reading, the lists that a validator builds itself stay within that codec's limits.
Evidence has no checksum and comes from liars, so it never stops a start. A file of it that is valid JSON is not written over.

**Fixtures.** `test/e2e/stored` has four networks that the real c7b185c wrote, 1.1 MB in all. They are opened without peers, and then run again under `dev`. One also switches its protocol.

- A kill leaves a receipted block in the page cache. So the recorder cuts each write-ahead log just before that block, as a loss of power could. All four keep their commit votes.
- Genesis fixes the validators' ports. Gateways gained `--address`, as validators and audits had, so that a fixture runs on any.
- A hold is expected to be open or lapsed by the log's clock, and one lasts a century. The clock must not be earlier than the recording, since a header's time always grows.

**Tried.** Three builds, with the version of folders, headers or the index of keys changed, were started on each fixture. All twelve starts named a file and left the data folders byte for byte.
The tests are `TestWhatIsSoundAndUnknownStopsAStartThatChangesNothing`, `TestAFileOfZerosIsDamagedAndNotUnknown` and `TestPlantedBytesCannotStopAStart`.
