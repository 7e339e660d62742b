# D4c: a refused rotation was carried out at the next start

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** A gateway at its `--max-pending` refused `rotate-key` with 429, "none of this request was submitted". At its next start, however much later, it rotated the key.
The backup and the standbys were then void, and nobody knew. An independent tester of operations found it.

**Cause.** The next key is saved before the entry is submitted, and a start finishes what it finds saved. Any error of the submission was passed to the caller as if nothing had begun.

**Fix.** A rotation that has begun asks a busy client again until there is room, and the caller gets `pending` meanwhile. Any other error from then on, such as that the client has stopped,
is a 500, which means the same as `pending`. Deleting the saved key was rejected: an earlier life, or a gateway that shares the file, may have sent the entry.

**Test.** `TestABusyGatewayDoesNotRefuseARotationThatItHasBegun`, on real processes. `TestNoRotationSucceedsWhileTheKeyFileHasADeadKey` forces the 500, by putting a folder in the key file's place.

**Cost.** A rotation cannot be withdrawn while it waits. It has no priority over payments, so it may stay `pending` for as long as they fill all the room.

**Tried by another.** On real processes, rotations were sent to a gateway that a load kept at its `--max-pending`, and to one that was killed or wiped during the call. None was refused. Each was `posted`, at once or when repeated, and the key file then served both gateways. The 500 was not forced.
