# Hashing side by side

Date: 2027-01-08. Commit: a4762cf. Status: current.

**Problem.** [Salted leaves](one-entry-receipts.md) raised a validator's CPU by 24%. A transfer now takes about 2.8 blocks of SHA-256: one for its leaf, 1.2 in its
two trees, and 0.6 in its run. Each message was hashed alone, and each entry was parsed again for its leaf.

All figures are from two cores of a busy AMD EPYC, on which the same work varies by half.

## Options

    go test ./canon -run '^$' -bench Many

| ns for each message, with its copying and padding | A leaf of 52 bytes | A node of 531 |
|---|---|---|
| The standard library | 138 | 576 |
| Two at once, with the SHA extensions | 59 | 361 |
| Sixteen at once, with AVX-512 | 34 | 179 |

The libraries that we know of take only messages of 64 bytes, or need goroutines. The standard library's cost was well over the tenth of a validator that we would pay to have no kernel.

**Choice.** Both kernels, in `canon/many_amd64.s`, with the standard library for other processors and under the build tag `purego`. No byte changed.
`TestManyAgreesWithTheStandardLibrary` runs every combination that its machine allows. Messages are sorted by length first, so that one long leaf does not cost its fifteen neighbours a block.

Execution now completes a `Logged` and makes the leaf from it. The prover lists a block's credits in one buffer, where it grew two for each processor.

## Result

    go test ./internal/protocol/chain -run '^$' -bench 'Payment/(transfer|terms)$/guess-right' -cpu 1 -benchtime 60x

CPU-ns for each payment, in three alternating rounds. The first was the noisiest. This benchmark has no huge pages, and no tables for keys.

| | Vote, transfer | Vote, hold with terms | Serve, transfer |
|---|---|---|---|
| Protocol 3, before | 465, 414, 380 | 1,045, 933, 832 | 180, 149, 127 |
| Protocol 4, before | 1,101, 746, 571 | 1,616, 1,556, 1,276 | 329, 214, 162 |
| With the kernels, and leaves made in execution | 623, 403, 397 | 1,457, 987, 815 | 258, 159, 157 |
| Also one list of credits, and results hashed together | 560, 474, 426 | 1,231, 948, 881 | 143, 112, 93 |
| The same without AVX-512 | 534, 423, 452 | 1,027, 883, 904 | 120, 91, 98 |

The noise hides what AVX-512 adds to the other kernel, and whether hashing results together gains anything. The saved parse was not timed apart, nor was doubling the list of holds.

    tidewater bench --committees 1 --committee-size 4 --processors 8 --accounts 6000000 --rate 200000 --duration 20s --round 100ms --cost --audit

| Real processes, alternating, all audited | Cores for each validator |
|---|---|
| c7b185c | 0.152, 0.157, 0.160 |
| 9ed71e6, with salted leaves | 0.232, 0.200, 0.191 |
| a4762cf, which has [cheaper signatures](tables-for-frequent-keys.md) too | 0.177, 0.166, 0.167 |

So about three quarters of the loss came back there. The aims of twice the floor for a transfer, and three times for a hold, are missed: both cost about what they did under protocol 3.

Old and new execution gave the same books after 89,222 random entries and lapses, under each protocol. `TestExecutionCommitsToWhatItsResultsSay` has that traffic.

## Dropped

[This patch](hashing-side-by-side.patch) times two more parsers against the loop's 21 to 25 ns.

- **Two varints from each word, without branches:** 17 to 22 ns.
- **Only a transfer's length, on arrival:** 9 to 10 ns. That is about 1% of a validator, for a second parser that decides what is well formed.

## Review

A second reading found no fault, and added three tests. `TestKernelsStayWithinTheirMemory` puts the text, at every alignment, before a page that faults. It alone notices
if the room for a kernel's reading ahead is too small. The others give one lane every length, and move stacks and send signals meanwhile.
A kernel cannot be preempted, but the longest message is a bundle's payload, of 96 KiB.
