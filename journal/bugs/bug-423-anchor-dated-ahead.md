# 423: an anchor that was dated ahead was never replaced

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested storage. The fix of [215](bug-215-anchors-went-back.md) had caused it.

**How it showed.** After one `anchor --vouch` on a fast clock, `anchor --status` failed, and a gateway never renewed its anchor. On an empty folder it could not start.

**Cause.** A renewal kept the later date, and a start passed over any anchor with a date in the future.

**Fix.** A program cannot tell a slow clock now from a fast one before. So a renewal of the same roster moves such an anchor to `FILE.ahead`, and writes the present date.
Servers take the date from that file once it has come. The roster still never goes back.

**Test.** `TestAnAnchorThatIsDatedAheadIsRenewedAndNotLost` fails without the fix. It replaces the last step of `TestAnAnchorNeverGoesBack`, which required the bug.

**Cost.** One more small file, after a wrong clock.
