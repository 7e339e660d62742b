# An unusable token file

Date: 2027-01-08. Commit: 648fb4a. Status: current.

**Problem.** A gateway kept its tokens while their file was missing or malformed. One that had the file by a bind mount never saw it replaced, so a revoked token went on paying.

**Choice.** Whenever the file cannot be trusted, no token works. The answer is 503 and not 401, so callers retry or turn to a standby. A change is read twice,
100 ms apart, so an editor's save breaks off no stream.

| For a mounted file | Result |
|---|---|
| Refuse it at the start | Safe, but stops deployments that worked |
| Warn | The token still pays |
| **Write in place, and notice a replacement** | `tidewater token` works through the mount. Anything else that replaces the file gives 503 |

A replaced file has no links left. One that an editor has renamed as a backup still has one, so the mount's source is compared too. That also covers a mounted folder that is moved away.

**Limits.** Nothing inside a mount shows that a symbolic link outside has been pointed elsewhere, if the old file stays. For a power cut in the middle of a write, see [bug 287](bugs/bug-287-revoked-token-came-back.md).

**Tests.** `TestNoChangeOutsideAMountLeavesATokenWorking`, and a part of `TestPayments`.
