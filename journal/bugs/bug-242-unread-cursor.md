# 242: a webhook's unread cursor was overwritten

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested failing disks.

**How it showed.** After one failed read, the whole history was sent again.

**Cause.** A failed read counted as damage.

**Fix.** The webhook reads it again until that works, and sends nothing meanwhile.

**Test.** `TestACursorThatCannotBeReadIsNotTakenForNone`.

**Cost.** A cursor on a bad sector must be moved aside.
