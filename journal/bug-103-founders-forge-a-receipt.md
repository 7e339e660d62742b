# 103: founders can forge a receipt for a verifier that has only genesis

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that checked every promise. **It is open.**

**How it shows.** A fleet grows from four to ten within the trust period. Three founders, whom ten tolerate, seal a log of their own. `verify` takes its receipt if it has no anchor from after the growth.

**No offline verifier can tell.** Take a second network with the same genesis, which never grows, and in which the three honestly seal that block. The verifier's genesis, clock and receipt are the same
bytes in both. It must accept in the second, so it accepts in the first.

| Tried or weighed | Result |
|---|---|
| `verify` refuses genesis alone (built) | The forgery was refused, and so was a true receipt of a network that had never changed. An anchor from before the growth leaves the same hole |
| The log refuses to let a fleet double within a trust period (not built) | It would close the hole for whole logs. But growing from 4 to 960 would take months, and protocols 3 and 4 cannot change |
| `verify` asks the validators (not built) | It is then not offline, and needs a member's key. Gateways, audits and the console do ask |

An anchor from after the growth refuses the receipt: `TestLiarsOfAGrownFleetCannotSealForTheFormerOne`. The script in `test/known` is expected to fail.

**Checked by a model that did not write it.** The offline argument holds, but protocol 5 could refuse a fleet whose f reaches the quorum of any roster within the trust period. Growing from 4 to 960 would then take about four months. That is untried.
