# 884: a large quota of frozen accounts lets one processor make everyone wait (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested the system's limits raised one processor's `frozen_accounts` to 262,144, froze that many, and then froze and unfroze one of them again and again.
Another processor's waits rose from 0.1 s to between 6 and 15 s, and sound leaders were replaced. Unfreezing them all once cost others 1.4 s. With the usual 4,096, the same flood delayed nobody.

**Cause.** `enlist` in `ledger/execute.go` inserts into and deletes from a sorted array, so one entry moves up to 1 MiB on every validator's loop. Embargoes use it too.
Validators then execute about 35,000 a second. The entry counts as 64 bytes of work, so the quota admits 290,000.

**Status: open.** Gather a bundle's changes and merge them into the list once, or keep the list in pages. Until then, leave that quota as it is.

**Test.** `TestUnfreezingCostsNoMoreUnderTheLargestQuota` is expected to fail. It counts the bytes that one entry moves, since a time would depend on the machine: 1,024 KiB, against at most 16 under the usual quota.
It does not show the waits, and a fix that replaces the array must count its own moves there.
