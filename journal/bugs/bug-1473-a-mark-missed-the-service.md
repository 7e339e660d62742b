# 1473: a machine was said to be marked, and its validator never saw the mark

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the operator's tools. It was a hole in the fix of [1362](bug-1362-an-old-order-was-begun-again.md).

**How it showed.** Machines were set back to snapshots from before a restart order, with empty data folders. `mark-restored`, typed as the guide shows, said that it had marked them. The validators began the old order again, and sealed a second log.

**Cause.** The systemd unit gives `roster_file` by its environment, and only `data_dir` remembers that for other commands. So the command noted the arrival beside the key, and the service looked beside its own `roster_file`.
A service whose `roster_file` moved lost its arrival in the same way. And if the note could not be written, the command only warned, and still said that the machine was marked.

**Fix.** A start takes the latest arrival from beside its `roster_file`, its former one and the key, and copies that to its own file. A command that cannot write the note says that the machine is not marked, and what to give it.

**What it rests on.** The command and the service name the key in the same folder, or else the same `roster_file`.

**Tests.** `TestAMarkWithoutAFolderReachesEveryLaterStart` and `TestMarkRestoredSaysIfItCannotMarkTheMachine`. The finder's script now passes.

**Cost.** None.
