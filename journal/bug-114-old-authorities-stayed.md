# 114: an unusable file of authorities left the old ones trusted

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that checked the promises.

**How it showed.** The file was emptied, and a caller went on paying.

**Cause.** Authorities were followed as the server's own certificate is, with a last good value.

**Fix.** Exactly those are trusted that can be read in the file. While there is none, or a read fails or hangs, callers get 503.

One case has no fix in a gateway. A mount of a single file resolves a symbolic link once. If the link outside is then pointed elsewhere and the old file stays, nothing that the gateway can see has changed.

**Test.** `TestExactlyTheAuthoritiesInTheFileAreTrusted`.

**Cost.** A slip in that file shuts callers out until it is mended.

**An old test was wrong.** `TestMutualTLSThroughRenewals` required an emptied file to leave the last authorities. It requires 503 instead, and 200 once the file is mended.

**Replaced test.** TestAnAuthorityCanBeCommentedOut became `TestExactlyTheAuthoritiesInTheFileAreTrusted`. A model that read both found the new one broader, but weaker in one way: it would pass if a commented-out certificate gave a parse error.
