# 106: rot after the first check stayed hidden

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** It was known from the fix of D1b. Blocks and profiles were read back once for each start. An archive went on vouching for a block that had rotted since, while others pruned on its word.

**Cause.** Nothing read an old block again unless someone asked for it.

**Fix.** `internal/runtime/store/patrol.go` reads all blocks and pages again and again, at 2 MiB/s. What it finds damaged is fetched again, as after a start.

**Tests.** `TestRotLongAfterTheStartIsFoundWithoutAReader`.

**Cost.** Up to 2 MiB/s of reading. A round takes six days for each TB.

**Checkpoints.** A second patrol reads them each minute, at 2 MiB/s. A chunk that it cannot read is fetched again by its hash. A lost manifest is written again from memory, or else its checkpoint is withdrawn.
Withdrawing a checkpoint for one bad chunk was weighed: if each validator had another one bad, nobody would serve the manifest.

**A page that is damaged in every copy.** A validator that still lacks a page at its next sweep asks up to eight peers for their remains, and takes each account's commonest profile. It stores the result only if that has the sealed hash.
Earlier programs refuse the request.

`TestCheckpointsThatRotAreMended` and `TestAPageThatIsDamagedEverywhereIsJoinedFromItsRemains` failed without these. The first replaces an expected failure of the store alone, which has no peers to mend a chunk from.

**A profile that is damaged in every copy.** A patrol writes the profiles of each page that is still lacking again, from the blocks that opened their accounts: `internal/runtime/store/opened.go`.
The page counts once it has its sealed hash, and peers then fetch it. That takes up to two rounds, on any validator that has those blocks whole.
`TestAProfileThatIsDamagedInEveryCopyIsReadFromItsBlock` fails without it.

**What remains.** A profile that was imported at the founding is in no block. If every copy of it is destroyed, and it is not coded, only a backup has it.
The same goes for a block, and `TestABlockThatIsDestroyedEverywhereIsRebuilt` is expected to fail.
