# A token's revocation has a position in the log

Date: 2027-01-09. Commit: 537f0ad. Status: current.

[Keys that callers cannot take](keys-that-callers-cannot-take.md) supersedes the entry's form. [Revocations in the tip](revocations-in-the-tip.md) closes what stays open.

**Problem.** A revocation was an edit of one file. A gateway behind a changed link [never saw it](bugs/bug-114-old-authorities-stayed.md), and a bundle that validators held [was logged after it](bugs/bug-304-transfer-outlives-its-token.md).
The command said "revoked" in both cases. Nobody can call a bundle back, so the fault was that "after" had no meaning.

**Choice.** A revocation is an ordinary `claim`, whose dated key has a mark and the first 48 bits of the token's hash. It is in force from the first swap after it, and the log needs no new rule.

- That swap voids every earlier bundle and every forwarded entry.
- Whoever sends in a later generation has read the claim. A writer sends nothing in the step that reports one, and its client withdraws that token's backlog before the next.
- A gateway keeps what it has read in its folder `revoked`, before its history moves on. It logs whatever its token file has revoked and that folder lacks, so the command needs no gateway.

A transfer pays a comparison of four bytes as its block is read, and a request pays a few look-ups in a small map. That was not measured. A revocation costs other tokens one change of generation.

| Option | Why not |
|---|---|
| One fixed key for each token, which each entry needs to be free | It was the first design. A gateway with a horizon takes no undated key, and could log it twice. Each entry would carry a condition, which is the slow path |
| A swap first, and the claim's own position | Another gateway's forwarded entries follow the claim in the same generation. With the claim's position, the test below had the thief at 1407 after a revocation at 1161 |
| Wait for the log whenever the command finds a URL | A script with `TIDEWATER_URL` and a token that cannot administer would begin to fail. So `--confirm` asks for it |
| A digest of revocations in the processor's tip | It is a new rule of the log. It is also the only way that was found to close the gap below |

**What stays open.** A client that skips blocks cannot know of a claim in them. That is the deputy of a gateway that is learning, and a gateway with a horizon that was away for longer.
Such a gateway takes the token only if its token file still has it too. The guide says so. Turning the deputy off would have closed the first case, and stopped all payments while any gateway learns.
A rotation that the token has begun is finished too, since its key is saved. Only the gateway has that key.

**Tests.** `TestNothingOfARevokedUserIsLoggedAfterItsPosition` has a thief at three writers, with and without forwarding. `TestAWriterThatLearnsARevocationWithItsOwnSwapSendsNothingOfThatUser` fails if a writer sends in the step that reports the claim.
`TestARevocationHoldsFromItsPositionAtEveryGateway` and `TestARevocationInAStallStopsRequestsAndIsLoggedLater` run real gateways with a stale token file, and check an audit against the position.

| Changed | How |
|---|---|
| TestAWithdrawnEntryThatValidatorsHoldIsVoided | It asked for what no gateway can do. `TestAnEntryThatValidatorsHoldPrecedesItsRevocation` has the same stall, and requires the entry to come before the position |
| `TestARevocationReachesAMountWhoseLinkHasChanged` | It still shows that nothing changes inside the mount. The revocation is then handed to the set as the log would |
| `TestARepeatedRevocationReachesTheDisk` | The comment now keeps the name. The repeat must succeed, and leave only that comment |
| The black-box judge | It takes an unlinked claim only with the ID of a token that the scenario has revoked |
