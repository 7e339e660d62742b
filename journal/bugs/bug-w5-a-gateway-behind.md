# W5: a gateway that was behind answered as if it were not

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A gateway that was cut off, fed slowly, newly wiped or beside a stalled minority gave old balances, silent streams and incomplete statements, with 200.
An independent test on real processes, an independent review of payments and the independent check of the promises found it.

**Cause.** It took blocks that kept coming, or a validator's word, for a sign that it was current.

**Fix.** It was mended already. A client bounds the log's time by its last sealed nonce (`follow/present.go`), and whatever says that there is nothing more asks
that bound first (`gateway/view/current.go`).

**Tests.** `TestAGatewayThatHasLostTheLogSaysSo` on real processes. In the writer: `TestSlowLiarsCannotHoldAnIdleWriterInThePast`,
`TestAWriterThatTookLongToLearnKnowsThatItIsBehind` and `TestNoBalanceRestsOnASourcesWordThatTheLogStandsStill`.

**Run again.** Four validators were partitioned with a firewall: gateways were cut off alone, with half of the fleet, and with a minority. None of 4,614 balances was too old,
none of 203 streams fell silently behind, and all 512 statements of finished periods were whole. That run's judge did not know claims, so it says nothing of the amounts.
A gateway with 20 million accounts was wiped beside 200,000 transfers a second and read at once. In two runs, no balance was more than 1.1 s old.

**Cost.** While the log is stalled, balances are not read, and after ten seconds streams end.

**Tried by another.** A firewall held three gateways to 8, 25 and 60 kB a second for a minute, beside 3,000 transfers a second, and one was wiped meanwhile. Each failed `/readyz` at some point.
The black-box judge found no old balance in 1,959 checks, no silent stream in 131, and no incomplete statement in 224. Nothing broke.
