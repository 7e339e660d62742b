# 1505: a machine lost its mark with the folder that was marked

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that tested the operator's tools on real processes. It was a hole in the fix of [1362](bug-1362-an-old-order-was-begun-again.md).

**How it showed.** Machines were set back to before a restart order, and marked. A quorum then started on empty folders, with `--restart` still among their flags. They began the old order again, and sealed a second log.

**Cause.** `mark-restored` noted the machine's arrival only if it found no folder.

**Fix.** It notes that first, in every case. If it cannot, and the folder can be marked, it warns and goes on, since that was enough for 5151f1b8.

**Test.** `TestAMachineWhoseFolderIsEmptiedAfterItsMarkBeginsNoOldOrder` fails without the fix.

**Cost.** To try a backup on a running validator's machine marks that machine too. It then begins no order that was proposed before the trial, until its operator deletes the file that its log names.
