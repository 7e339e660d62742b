# Who may vouch for a restored fleet (801, 802, 101)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Problem.** [Asking the processors](silence-is-not-consent.md) left two ways for snapshots to vouch for themselves. The restored state said whom to ask, and a client that knew nothing gave its consent.
Testers sealed second logs both ways on real processes, with every main gateway's folder intact.

**Choice.** [The protocol](../docs/internals/protocol.md#after-a-gap) has the rules.

| Question | Options | Why |
|---|---|---|
| Who counts | Those that have paid; those that are not suspended; the whole roster | The whole roster. Anything else is the snapshot's own claim |
| What a client must have seen | Any header; one near the validator's last; one that it saw while that was new | Both of the last two. With only nearness, an empty client reads the snapshots' blocks and then confirms them. Kept only in memory, the difference is lost at that client's next start |
| How a client knows that a header is new | By its wall clock; by its own nonces | Nonces, which reads use already. A processor with a wrong clock keeps its say on the log |
| How near | A minute; 100 blocks; either | Either. By time alone, a second blackout just after a long one finds every sighting an hour old |
| A standby that stopped as the snapshots were taken | Tell operators to start the newest folder first; go by `--standby`; go by who held the generation | The generation. A flag would silence processors whose gateways all have it. At first a standby that kept running still counted. [That was wrong](bugs/bug-1061-a-gateway-that-lost-sight-consented.md) |
| Where the sighting is kept | A file of its own; behind the seal, in the same write | Behind the seal. Two files need an order of writes, and a missing one would have to mean something. 5151f1b8 passes over the extra bytes |
| A waiver's limit | Half of all object; half of those that have paid; either | Either. With half of all, a trial with one live processor of four would lose an objection that it had |

**The first start.** A log without a block asks nobody, or no network could begin. Operators also restart validators while they set a network up, before any gateway has a folder.
So a log that no processor has written to takes one processor's word, from any folder, if the validator has started within 5 minutes of its last block. That is the restored state choosing, and it is a hole:
snapshots from before the first payment, started again within those minutes, go on if an empty gateway speaks before one that has the lost seal. It is no wider than the hole of a snapshot without a block.
Without it, a trial that is founded by `dev` and then run without the waiver could never take its first payment.

**A wrong guess.** That a client's objection could carry its header's time. The seeded test of whole programs found otherwise in 2 runs of 60: a validator with an older snapshot heard a standby's height as an objection,
caught up to that height, and then took the same word for a sighting. A word now has a time only if it is one.

**Cost.** While over half of the processors are not live, a blackout needs the waiver. So does a shutdown in which most gateways stopped over a minute before the validators.

**What is left.** Processors that joined after the snapshots are not counted. Gateways whose machines are set back together with the validators' have true sightings of the snapshots' last block, and nothing can tell that from a blackout.
Snapshots that end at a restart order's header get the consent of any gateway that holds only that order.
