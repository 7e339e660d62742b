# 101: unmarked backups sealed a second log

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** All four validators were restored from copies without `mark-restored`. They resumed, and committed a key again with other contents.
It was [known](../backups-and-manifests.md), and the guarantees assumed it away. A model that checked every promise showed it on real processes.

**Cause.** An old copy has sound checksums and a `Floor`, so a quorum of copies looks like a blackout.

**Fix.** Package `internal/runtime/stamp`. Before a run's first vote leaves, the folder gets a file whose name has its own inode and time of birth.
After each sync that releases votes, a trail beside `roster_file` notes the run and the end of the write-ahead log. A start that finds
a copied stamp, or a trail that is ahead, withdraws the `Floor` in its first write. No rule of agreement changed: the validator is then as after a damaged disk.

| Option | Verdict |
|---|---|
| The inode alone | ext4 gives a deleted file's number to the next, so a restore over a deleted folder can match |
| The time of the last change | Kubernetes changes every file's group at a mount, so a blackout would need an operator |
| The device's number | It can change at any boot |
| A trail of heights | A snapshot at height H lacks the votes on H+1, which may have a receipt |
| A trail that each start writes | A start on a volume that had not been mounted yet would condemn the true disk. So only a vote writes it |
| Votes that wait for the trail's fsync | Two syncs in turn for each vote, and a second disk that can stop the validator |
| **A stamp, and a trail that follows each vote and is synced every 5 s** | Only this was built |

**Whole machines.** If every disk is set back, only others can tell. So in a stall each client shows every validator its last seal,
in a `Status`, which e0575b3 ignores. Those who sealed height S had synced block S-1, so a validator does not resume below that, and no blackout is held up: `rejoin/shown.go`.
One that is shown the seal after it has resumed stops at the first block that contradicts it, and keeps the proof.
A seal counts only under the validator's own roster or a later one. It does not count against `--trust-journal`, a sealed nonce, or a disk that is of another log already:
one processor could otherwise halt for ever a log that the scheme has accepted. With stamps and trails erased and a gateway running, no validator resumed in six runs of six.
`TestALaterSealKeepsAValidatorFromResuming` and `TestASealThatComesTooLateStopsTheSecondLog` fail without this. `TestAGatewaysSealKeepsOldMachinesFromSealingASecondLog` has real processes.

**What cannot be told apart.** Take two histories. In one, every machine loses power at time T. In the other, all go on, and are later set back to their snapshots of T, while no client
that saw more can reach them. Each validator then has the same disks, clock and messages in both. It must resume in the first, so it does in the second.
An anchor helps only if it has a later amendment: its date alone may be an operator's `--vouch`.

**Tests.** `TestOldCopiesDoNotStartTheLogAgain` and `TestOnlyAFolderThatMayLackVotesIsDoubted`. `TestAGatewayKeepsItsEvidenceOfAReplacedLog` and
`TestARunningConsoleSaysThatTheLogHasBeenReplaced` need a second log, so they now erase stamps and trails first. They assert what they did.
`TestBadDisksUnderLoad` now also requires that its old disk is doubted. The fault `strand` of `test/check` gave disks back as copies, which stalled the log; it gives back the files themselves.
Trusting a copy that reaches the trail would have kept that test, but the trail can lag, after a failed write or a loss of power.

**Cost.** Four syncs before a run's first vote, and one small write beside each later one. A fresh copy is doubted too, so a fleet that moves a third of its folders at once needs `--trust-journal`.
`dev` adopts copied folders, since it has the trails with them: `TestDevGoesOnInACopyOfItsWholeFolder`.
A model that tried the fix found one more cost. Operators who give up blocks that a gateway has seen must give `--trust-journal` to a whole quorum, intact laggards included.
Holding only the seal's signers would spare that, but an old disk whose vote that seal lacks would then vote again. So the hold stays, and its message names the step.

**Backups by e0575b3.** A model that checked the argument found that it holds for snapshots of whole machines, but not for those backups, which have no stamp.
A copy never keeps a file's time of birth. So such a folder is doubted if its files are younger than what they hold: `internal/runtime/stamp/births.go`.

| Sign | Verdict |
|---|---|
| **The newest segment was born after its last change** | Shows `cp -a`, `rsync -a` and `tar` |
| **`log/` was born after the last block** | Shows copies that keep no times |
| **The newest segment was born after one of the first blocks that it voted on** | Shows single files that were copied in, and a live backup that is moved into place. Going by the last such block missed that, as a model that tested the fix found |
| `lock` was born after its last change | It would accuse a folder that moved to a new disk a year ago |
| A segment was born after its last block | It would accuse a validator that restarted in a stall, and fetched that block |

A start that finds no sign stamps the folder at once, since a new validator may take older blocks before its first vote.
`TestAFolderWithoutAStampIsJudgedByItsBirth` and the third case of `TestOldCopiesDoNotStartTheLogAgain` fail without this.
On four real validators of e0575b3 that were killed and upgraded together, all resumed on their own folders: also after `chgrp -R`, a restart in the stall, and an earlier move.
None resumed on copies by `cp -a`, `cp -r` or `tar`, or on copied segments.
The cost is that a fleet which is stopped, copied to new disks and upgraded in one step needs `--trust-journal`.

**What remains** is what cannot be told apart. An unstamped copy belongs there in these cases:

- Its file system has no times of birth, or it is from before the folder's first block, and so equals what `node create` makes.
- `cp -a` has written it over the very files that it was taken from, with no segment begun since. That leaves the times that `chgrp -R` does.
- It was taken within seconds of its newest segment's start, and is moved into place.

**An amended second log.** A model that tested the fix found that validators go on if any amendment is in force before a gateway shows its seal. That gateway still stops, with the proof.
They now take a former roster's seal while it stands under the present one. `TestALateSealStopsASecondLogThatHasBeenAmended` failed without that.
Its case of a replaced signer is expected to fail, since that seal could be a thief's. A seal under an amendment that the second log has passed over stops nobody either.
