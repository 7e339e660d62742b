# W4t: a payment outlasted its time limit after a start in a stall

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of ISO 20022 found it. A gateway was restarted while two of four validators were frozen. Payments that it took just as the log went on were held for up to 63 s, against a limit of 20 s, and an
acceptance after 62 s was paid.

**Cause.** The limit was counted from `LogTime`, which is the latest that the log's clock can be showing. It comes from how long a nonce took to be sealed, so after a stall it is too late by the whole stall, until a second nonce is sealed.

**Fix.** The client also keeps the earliest that the log's clock can be showing: the time of a header, plus what has passed since it came. A message is dated at most half a second after that, which also decides whether its settlement day has come.
It waits while the two bounds are further apart than a current gateway may lag. A leader can move the earlier bound only by the skew that voters allow, and never past the later one.

**Test.** `TestAGatewayThatStartsInAStallKeepsTheTimeLimit`, on real processes.

**Cost.** At a gateway that has never had a header within half a second of its time, holds are shorter by the difference. A message may wait for one more nonce after a start.
