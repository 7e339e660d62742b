# Who must check a certificate

Date: 2027-01-04. Commit: b3518e7. Status: superseded by [waves](waves.md).

*Nobody but the seal's leader now checks another committee's certificate.*

**Problem.** At full size, checking the other committees' certificates was 37% of a validator's CPU (profiles of six validators in
run 18). All 960 checked all 32, in every round, and [a pairing cannot be made much cheaper](cheaper-signatures.md).

| Option | Saves | Verdict |
|---|---|---|
| Each validator checks a random few | Nearly all | Safe only with some probability |
| Only the committee's own members check | Nearly all | A quorum of the fleet need not contain any of them |
| The seal's leader adds the 32 signatures into one | About a third | The sum can be right while the parts are not, and a receipt carries one part |
| [Ed25519 certificates](unit-costs.md) | Up to a half | 41 KB more in every header, on the path to every receipt |
| **Two thirds of the fleet check each** | A third | Chosen |

A false certificate must never be prepared. That takes 640 prepares, of which 319 may be lies. So if at most 320 honest validators are
excused, one of the 640 has checked. This is the margin on which the seal's safety rests anyway, so no assumption is added. Who is excused
goes by seat and committee, and leaves everyone two thirds of the work. The seal's leader, clients and auditors still check all that they use.

At full size a validator then used 0.223 core, against 0.239 (runs 21 and 19), and the median from a round's due time to its seal fell from 408 to
372 ms. One run each.
