# 804: a flag outweighed a gateway's seal of the last block

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that followed other testers' leads restored snapshots that lacked one block. The gateway showed its seal, the signers waited, and with `--trust-journal` they sealed another block at that height.

**Cause.** A seal one above the log is usual after a blackout, so it only took its signers' floors, and the flag makes up for a floor.

**Fix.** A client's seal of the next height now goes to the sealer, as a peer's does. The validator commits that very block, from the votes and batches on the fleet's disks, and does not resume before it has.
So a liar gains nothing by several seals of one header, each without another signer. The flag no longer outweighs a seal under protocols 3 to 5, nor an anchor of the next height.

| Other option | Why not |
|---|---|
| Signers refuse to resume by the flag | It halts a fleet in which other disks still have the block's contents, and trusts the seal's list of signers |
| Resume, but vote only for that header | Validators would say that they are ready while nothing can be sealed |

**Tests.** `TestNoFlagOutweighsAClientsSeal` replaces TestAnOperatorsWordOverridesAClientsSealUnderProtocol5, which required the bug. `TestNoFlagOutweighsAnAnchorOfTheNextHeight`.
`TestALaterSealKeepsAValidatorFromResuming` let a validator resume below such a seal. `TestASealThatOnlyAClientHasIsCommittedAfterABlackout` now shows that the fleet gets the block and goes on.

**Cost.** Under protocol 5, giving up a block takes a restart order.
