# 103: founders could forge a receipt for a verifier that has only genesis

Date: 2027-01-09. Commit: e7bd53e. Status: current.

**Found by** a model that checked every promise.

**How it shows.** A fleet grows from four to ten within the trust period. Three founders, whom ten tolerate, seal a log of their own. `verify` takes its receipt if it has no anchor from after the growth.

**No offline verifier can tell.** Take a second network with the same genesis, which never grows, and in which the three honestly seal that block. The verifier's genesis, clock and receipt are the same
bytes in both. It must accept in the second, so it accepts in the first.

| Tried or weighed | Result |
|---|---|
| `verify` refuses genesis alone (built) | The forgery was refused, and so was a true receipt of a network that had never changed. An anchor from before the growth leaves the same hole |
| The log refuses to let a fleet double within a trust period | Chosen, after a model that checked the argument above named it |
| `verify` asks the validators (not built) | It is then not offline, and needs a member's key. Gateways, audits and the console do ask |

**Fix.** Under protocol 5 the log refuses an amendment that raises f to an earlier roster's quorum, while a verifier may still believe that roster's seals (`ledger/growth.go`). The books keep when each roster was replaced,
and a manifest that has those times is of version 5. The block that hands over to protocol 5 records none, since e0575b3 executes it too. Under protocols 3 and 4, `amend` refuses such growth and says to switch.

**A first rule failed.** It only waited until the earlier roster had been replaced for a trust period. A model that tested it took a fresh anchor just before the growth, under which three founders' old seals still count.
So few enough of the founders' keys must have remained, for a whole period, that every trusted roster takes them all for liars.

**Tests.** `TestAFleetOutgrowsNoRosterThatIsStillTrusted`, `TestManifestsKeepWhenRostersWereReplacedOnlyUnderProtocol5` and `TestAFleetOutgrowsItsFoundersOnlyUnderProtocol5`.
The finder's script can no longer grow its fleet, so it is gone. So it is with the tester's.

**Cost.** Each doubling after the first takes new keys for most of the fleet, and a trust period. Genesis fixes the seats, so such growth adds only reserves.

**What it does not cover.** Growth that e0575b3's `amend` logs under protocol 4. Liars that have left, together with others that stay, are bug 132.
