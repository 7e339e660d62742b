# S3: a rotation left the generation's key valid

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A thief who had read a gateway's memory took money after `rotate-key` had succeeded.
An independent review of changes of roster and keys found it.

**Cause.** Bundles are signed by the key of a generation, and the writer kept its generation through a rotation.

**Fix.** A writer resigns when the log changes its long-term key, and takes the next generation if it has the new key. That alone would leave a
gap after the answer, and a crash in the gap would leave it open. So `Client.Rotate` returns only once it is the writer again, and the gateway keeps the rotation's
files until then. The ledger's rules are as they were. So `Submit` and `Commit`, which would answer inside that gap, refuse a rotation and name `Rotate`.

**Test.** `TestRotations` in `client`, on real validators.

**Cost.** One swap for each rotation, during which payments wait. Repeating a posted rotation through the library makes that client the writer.
`BenchmarkHostileNeighbour` has lost its flood of false rotations, which it sent by `Submit`.
