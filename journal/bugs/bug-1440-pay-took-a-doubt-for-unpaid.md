# 1440: `pay` withheld a paid row that its gateway could not read

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the clients on real processes. A rejected row got a new `InstrId` and was paid. After a restart order, `pay` called it `withheld`, and the guide's new `EndToEndId` paid it again.
The gateway had a horizon while the only archive was down, or had lost its key.

**Cause.** [`pay` asks the log](bug-1123-pay-withholds-a-paid-row.md) with `only_logged`, and took every `PDNG` without a position for "not logged". A gateway gave that too if it could not read the entry under the row's key,
if the look-up failed, or if the key was on its way.

**Fix.** With `only_logged`, each of those has the reason `NARR`, as a lost key's had already. `pay` asks again for as long as it waits, and then submits nothing, and names the row.
The same goes for a row whose bank has left the directory.

**Tests.** `TestWhoeverOnlyAsksIsToldWhetherTheLogMayHaveATransaction` and `TestNoRowThatMayBeLoggedIsWithheld` failed without it.

**Cost.** One such row holds up its file, until it is taken out or a gateway can tell.

**What is left.** A gateway of 5151f1b8 gives no reason for an entry that it cannot read, so upgrade gateways before `pay`.
