# A receipt shows one entry

Date: 2027-01-08. Commit: c7b185c. Status: current.

*Leaves are now made during execution, and [hashed side by side](hashing-side-by-side.md).*

**Problem.** A receipt showed fifteen neighbours and its bundle's results. A lapse's path had unsalted hashes of other holds.

**Options,** in nanoseconds of hashing for each entry, in prototypes: protocol 3 takes 70. With four children to a node, salted leaves take 331 with the standard library's SHA-256,
128 with an AVX-512 kernel for it, and 74 with one for BLAKE3.

**Choice.** SHA-256 from the standard library, with sixteen children to a node. Salts come from the bundle's signature, and those of lapses from the tips.
So bundles and holds keep their bytes, and those that cross the switch need nothing special.

**Cost.** `BenchmarkPayment`, for plain transfers among six million accounts, alternating on a busy machine: a vote took 321, 354 and 392 ns for each payment under protocol 3,
and 659, 563 and 618 under protocol 4. That adds about 265 ns, where the aim was 100. Each leaf and node is one independent message, so a
multi-buffer kernel would change no byte. Execution also reads each entry a second time for its leaf.

On real processes, c7b185c and 29d5f889 alternated on a quiet 32-core machine. All of that interval's changes are in this, but 265 ns at this rate is 0.053 of a core.

    tidewater bench --committees 4 --committee-size 7 --processors 12 --accounts 6000000 --rate 200000 --duration 30s --cost --audit

| | p99 in ms | Cores for each validator |
|---|---|---|
| c7b185c | 120, 111, 108 | 0.257, 0.242, 0.234 |
| 29d5f889 | 123, 118, 116 | 0.302, 0.299, 0.290 |

**Tried by another.** 505 receipts of 22 pairs of kind and outcome passed both verifiers and matched the audit, and both refused all 836 edited ones.
Holds, lapses and returns crossed a switch under load, with a validator dead. Receipts were searched for neighbours' keys, but not for their accounts or amounts.
