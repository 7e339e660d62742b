# S4: a revoked token still worked, and one token could end the gateway

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Three requests were opened before a revocation. After it, one sent its body and paid, one was given a message, and one a balance.
Under umask 077, `token revoke` left a file that a gateway of another user cannot read. Through a link it changed only that name. Both times it said "revoked".
With 2,000 descriptors, one token opened connections until the gateway exited.
An independent review of security found it.

**Cause.** A token was checked only when its request began. The file's mode was subject to the umask. The bound on connections ignored the
limit on descriptors, and no bound was for each token.

**Fix.** Every connection belongs to the token that it showed last (`gateway/admission/gate.go`). When a token is revoked or loses a scope, its open requests are
cancelled and their connections closed, and its idle ones count as strangers'. The token is also checked once the body has come.
A token may have as many connections, reads and streams as remain free, and has places for bodies of its own. Connections take at most seven
eighths of the descriptors, and readers of the history 32. The token file gets its mode before it gets its name. It is now [changed in place](../unusable-token-file.md), so every link sees the change.

**Tests.** `TestARevokedTokenCannotFinishARequest` and `TestOneTokenLeavesRoomForTheOthers` on real processes; `TestARevocationLeavesTheFileReadable`
and `TestARevocationHoldsUnderEveryNameOrFails`. All four failed before.

**Cost.** One token can have 2,048 reads under way, where it could have 4,096, and with 65,536 descriptors about 26,600 requests, where it could have 32,768.
Each request takes one more lock.

**Tried by another.** The black-box scenario of tokens passed. But nothing bounded the messages in ISO 20022 that one token had waiting, and each kept its whole tree: 5.7 MiB for one
of 235 KiB. A message now keeps only what is read of it, and a token may have 64 MiB of them under way, beyond which it gets 429. `TestAMessageKeepsNothingThatIsNotRead` and
`TestOneTokenCannotFillAGatewayWithMessages` failed before. Every caller that now ignores the umask was read: those that write a key or a token give the mode 0600, and the others write nothing secret.
