# 287: a revoked token came back, and a loss of power tore the token file

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested failing disks.

**How it showed.** After a failed write, a repeated revocation said that the token was gone, and it paid after a reboot. A loss of power during a revocation destroyed other tokens.

**Cause.** An edit moved the later lines in place, and a repeat believed the page cache.

**Fix.** No line moves. One byte makes a grant a comment. A new line is appended as a comment and synced, and one byte then makes it a grant. Zero bytes end a line. Every edit first writes and syncs what it has read, even if it then refuses. Replacing the file in one step would not reach a gateway that has it by a mount.

**Test.** `TestATornWriteHarmsNoOtherToken` and `TestARepeatedRevocationReachesTheDisk`.

**Cost.** Each revocation leaves a comment of about 90 bytes. An edit takes four syncs.
