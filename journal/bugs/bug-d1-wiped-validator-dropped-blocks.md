# D1: a wiped validator dropped blocks that no archive held

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** With retention set and both archives down, eight validators were wiped one at a time. Each said `complete`. Nobody
had pruned, and yet over 770 blocks were gone from every disk.
An independent review of storage found it.

**Cause.** Backfill fetched only what the validator would keep after pruning. So losing a disk was a way to prune without asking the archives.

**Fix.** A validator may lack a block only if enough archives have shown it that block. It fetches all others, and is not `complete` before.
The store remembers how far it has pruned, in the file `pruned`. Without that, a mere restart beside an archive that is down would fetch the whole log.

**Tests.** `TestAWipedValidatorFetchesWhatTooFewArchivesShow` and `TestARestartDoesNotFetchWhatWasPruned`. On real processes,
`TestAWipedValidatorFetchesWhatItsArchivesLack`.

**Cost.** A validator that is wiped while too few archives are up fetches the whole log, which may be more than its disk was meant for. So does one that
an earlier program pruned, until the archives answer. The data folder has one more small file.

**Tried by another.** On real processes and under load, two of three archives and all four validators that prune lost their disks in turn, with kills while they caught up and blackouts between.
Each came to be `complete`, and the archives' log had every answered transfer. Nothing broke.
