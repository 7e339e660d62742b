# W3a: a validator on another's folder voted twice

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** An independent tester of the core noticed that swapped or cloned volumes pass for intact journals. In a simulated fleet of four, power was cut just after a validator had voted for a header,
and its disk was swapped with a neighbour's. It resumed, and voted for another header in the same view of the same height. Nobody lied. Without the swap it did not.

**Cause.** A folder named [its network](bug-d1f-another-networks-folder.md), but not its validator, and recorded votes name no voter. While the fleet runs that does no harm, since a validator then
votes only once its nonce is sealed. After a blackout it has [only its journal](bug-w3-backup-votes-twice.md), and one mistake in mounting volumes can mislead more than f validators at once.

**Fix.** `node create`, and the first start of any other folder, write the validator's ID into the file `validator`. Another validator refuses the folder, also with `--trust-journal`, and it stays intact for its owner.
The ID is used and not a key, since a validator keeps its folder when it is re-keyed. Taking the folder and distrusting its journal was rejected: a swap would then destroy the two journals that the end of a blackout needs.

**Test.** `TestAnotherValidatorsFolderIsRefused`.

**Cost.** One small file, written once. The format's version stays, since folders without it still load. A validator can no longer be seeded with a copy of another's folder, and must fetch from its peers.

**Not covered.** A folder whose file is missing or damaged goes to whoever starts on it first, so volumes that are swapped during the upgrade itself are not noticed. Distrusting those
folders would leave a fleet that is upgraded all at once without any journal.

**Tried by another.** On real processes, two folders that were swapped in a blackout were refused, also with `--trust-journal` and by `node create`. Swapped back, both journals were intact and the log went on.
A folder that a wiped validator had filled was refused by its neighbour. With junk in `validator` and `network`, the owner still started. Joiners and new keys were not tried.

A later tester gave that file `EIO`, and a validator then took its neighbour's journal for intact. So a damaged or unreadable mark now costs the Floor, as a damaged journal does. A missing one cannot, since older folders have none.
