# Switching the protocol's version

Date: 2027-01-05. Commit: 723db4f. Status: superseded by [switching-protocols](switching-protocols.md).

*This was taken out before any release had used it. It had been tried on one machine, with one small change, and against no real older program.*

**Problem.** Every change of a format so far has orphaned the ledgers before it: a validator refused the old folder, and `verify` the old
receipts. A settlement ledger cannot be founded again. It needs a way for all validators to change their rules at one block, while payments go on.

| Question | Options | Choice |
|---|---|---|
| Who decides, and when it holds | A height in each validator's configuration; validators signal in their votes; or an amendment | An amendment. It already has a threshold, comes into force at an epoch's first block, and is in every receipt. The version is one more field of the roster |
| An amendment to a version that a program does not know | It is `invalid` there; or it is logged like any other | Logged. Otherwise old and new programs would part at that entry. `amend propose` and `approve` refuse it instead, so a typing error cannot stop the log |
| The version with which a network is founded | The latest, by a field of genesis; or always the first | The first. Version 4 saves too little to be worth a field, and a later genesis can add one |
| The change that proves it | An outcome; or the bytes of a header | The header, because it reaches everything: messages, the disk, receipts and three verifiers. Version 4 leaves out `reveal` and `next_roster` where they have their usual values, which is 78 of its 439 bytes |

**Stopping an old program was most of the work.** My first plan was one check: stop when the roster in force names an unknown version. That does
for a program that is running at the switch. Reading the other paths showed two that it misses.

- *One that was down* can decode nothing with a header in it, not even a peer's head. It would shun every peer as a liar, for ever, and never learn why.
  Stopping at the first such message would let one liar stop anyone, and waiting for a third of the fleet to say so takes hundreds of connections.
  So each side of a connection shows the latest version that it knows, and a validator sends one that is too old the amendments up to the switch. They prove themselves, and
  are all in formats that the old program reads. This is in `internal/runtime/mesh`, so it serves validators, clients and audits alike.
- *One that is put back on a newer folder* takes records that it cannot decode for damage, and deletes a segment that has no sound block. So the store writes
  the version in a file of its own before the first newer header. Marking the folder whenever a newer program opens it is simpler, but would forbid a rollback
  in the middle of a rolling restart, which is just when one is wanted.

What a liar gains: with a switch that the operators have approved and never logged, it can stop old programs that have not seen a later amendment. So approve only after the restarts.

**Tested.** `TestTheProtocolIsSwitchedUnderLoad` builds the program with its latest version set back to 3, runs nine validators and three gateways on it, and replaces
them one by one under load, forgetting one of each. In four runs on an overloaded machine, 31,660 to 54,360 transfers were logged once each, and the longest wait was 0.5 to 1.9 s. The old program must then end with its reason in nine situations.
`TestLedgersThatWereKeptOpen` opens ledgers that were kept as archives. It first loads their folders without a network, because a running validator would fetch again what it could not read, and so hide a break.

**Not shown.** The old program is this source with one constant changed, not an earlier release. Messages have one version, so a release that changes one must add a kind, and send it only after the switch.
The simulator and the independent check run only version 3.

**Tried by another,** after the switching was taken out. Ledgers that the program of ce3d5c5 had written, with checkpoints and indexes, were given to `dev` and to `node`, the second also with a new genesis.
Each was refused with both versions named, and every file had the same checksum afterwards.
