# Bug 114: a gateway that skipped a revocation's block took the token

Date: 2027-01-09. Commit: 8c09ab8. Status: current.

**Problem.** A gateway knew of a [revocation](revocations-in-the-log.md) only by reading its block. A deputy skips blocks, a horizon does, and 537f0ad read them without understanding.
With a stale token file, each took "I have not seen it" for "there is none", and paid.

**Choice.** Under protocol 6 a processor's book lists its revocations, and its tip has their count and a running hash. Every update proves the tip, so no client can be at a height without knowing how many it lacks.
It extends its list from the blocks that it reads, and otherwise fetches it, as it does memo keys. It does not stop learning, and feeds no block, until the list fits the tip.
A request that waited meanwhile is cut off before its answer is made, and not at the next reading of the token file.

Under protocol 5 nothing is logged and no position is promised, so no program of 537f0ad ever reads a revocation. The token files are then all there is, as in that release.

| Option | Why not |
|---|---|
| Note which blocks were read, and refuse every token until the gaps have been read | A gateway with an empty folder would read the whole log before its first payment. That ends the deputy and the horizon, and fails for good where blocks are pruned |
| Have each swap repeat the list | The last swap may be in a pruned block, and a writer of 537f0ad repeats nothing |
| Only the digest, checked against the token file | A gateway with its own file and a horizon could never find out what it lacks |
| The list in the tip itself | Every header would hash up to 96 KiB for each processor |
| Take the list from the checkpoint's book | That is up to an epoch old, and the deputy has no mirror to replay the rest |

**Cost.** A transfer pays nothing. A tip with revocations is 36 bytes longer, and a client of that processor makes one more request as it starts. Receipts hide the tip, so verifiers do not change.
The list has room for 16,384, as a book's retired keys take 128 KiB. A stolen token with `administer` can fill it, and `--confirm` then fails and says so. Validators do not look for repeats, since that would cost a pass for each entry. Clients do.

The folder `revoked` stays, since a gateway gives out stored events before it has reached the log.

**Tests.** `TestARevocationReachesAStaleMountWhateverBlocksItsGatewayReads` has a real mount whose link has moved, and gateways that run, were away, and were wiped with and without a horizon. One has a deputy, though its own client may be the first to learn the revocation.
`TestAWriterThatSkipsARevocationsBlockSendsNothingOfThatUser` has validators lie about the list and withhold it. `TestRevocationsAreListedFromProtocol6AndUpToTheLimit` and `TestProtocol5PromisesNoRevocation` have the edges.
