# 114: an unusable file of authorities left the old ones trusted

Date: 2027-01-08. Commit: e0575b3. Status: current.

*A revocation now [reaches such a mount through the log](../revocations-in-the-log.md).*

**Found by** a model that checked the promises.

**How it showed.** The file was emptied, and a caller went on paying.

**Cause.** Authorities were followed as the server's own certificate is, with a last good value.

**Fix.** Exactly those are trusted that can be read in the file. While there is none, or a read fails or hangs, callers get 503.

A file of authorities that was mounted by itself, and replaced outside, also stayed trusted. It is now read as the token file is, by `internal/runtime/mounted`, and callers get 503.

**One case stayed open.** A mount resolves a symbolic link once. If the link outside is then pointed elsewhere and the old file stays, the gateway has the same bytes, the same `stat` and the same line of `mountinfo` as if nothing had happened.
`TestARevocationReachesAMountWhoseLinkHasChanged` checks that, and was expected to fail on the token. These ways around it were weighed, and not built:

| Way | Why not |
|---|---|
| Refuse every file that is mounted by itself | It stops sound deployments, and a folder that is mounted through a link has the same fault |
| `token revoke` fails unless a gateway holds a lock on that file | A stopped gateway, or one that gets a copy, looks the same |
| The file notes where it was written, and `token revoke` edits that original too | A standby's file is such a copy, so it would change another gateway's tokens. A new file that merely lacks the token meets no command |

**Tests.** `TestExactlyTheAuthoritiesInTheFileAreTrusted`, and `TestAuthoritiesThatAreReplacedOutsideTheirMountAreNotTrusted`, which was seen to fail without its fix.

**Cost.** A slip in that file shuts callers out until it is mended.

**An old test was wrong.** `TestMutualTLSThroughRenewals` required an emptied file to leave the last authorities. It requires 503 instead, and 200 once the file is mended.

**Replaced test.** TestAnAuthorityCanBeCommentedOut became `TestExactlyTheAuthoritiesInTheFileAreTrusted`. A model that read both found the new one broader, but weaker in one way: it would pass if a commented-out certificate gave a parse error. It now requires that there is none.

**Checked by a model that did not write it.** The argument holds: nothing changes inside the mount.
