# W4t: a payment outlasted its time limit after a start in a stall

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of ISO 20022 found it. A gateway was restarted while two of four validators were frozen. Payments that it took just as the log went on were held for up to 63 s, against a limit of 20 s, and an
acceptance after 62 s was paid.

**Cause.** The limit was counted from `LogTime`, which is the latest that the log's clock can be showing. It comes from how long a nonce took to be sealed, so after a stall it is too late by the whole stall, until a second nonce is sealed.

**Fix.** The client also keeps the earliest that the log's clock can be showing: the time of a header, plus what has passed since it came. A message is dated at most half a second after that, which also decides whether its settlement day has come.
If the bounds are further apart than that and a tenth of the limit, the gateway first has a fresh nonce sealed, and waits until they are within 2.5 s. A leader can move the earlier bound only by the skew that voters allow, and past the later one only until the next header.

**Test.** `TestAGatewayThatStartsInAStallKeepsTheTimeLimit` and `TestAGatewayWhoseHeadersHaveAllBeenLateGivesAPaymentItsTime`, on real processes. The tester's longest hold now lasts 20.3 s.

**Cost.** At a gateway that has never had a header within half a second of its time, holds are shorter by the difference, which is 2 s at most. A message may wait for one more nonce after a start, and gets 503 at a gateway that has never had a nonce sealed and shown to it within about 2.5 s.

**Tried by another.** The first fix allowed the bounds to be 10 s apart, whatever the limit. A gateway that started behind a backlog then dated payments up to 9.5 s too early, and with a limit of 5 s rejected a quarter of them for good.
That is why it now asks for a nonce. That tester's script has since had no rejection in 309 payments.

A third tester stepped all validators' clocks ahead by 4 s. The later bound does not rise for so little, and it capped the earlier one, so payments were dated that much too early until a restart. The latest header now counts whatever
the later bound says (`TestTheEarliestTimeFollowsAClockThatDrifts`). That test fails with the cap put back. It passed without the fix's other half,
by which `LogTimeRange` raises the later bound to the earlier, so it now checks that too, and fails without it.
With that, holds kept their length after the same steps, after a backlog, and after a start in a stall. Just before it, with 1.3 s each way to the validators, every pacs.008 got 503 while transfers in JSON committed
and `/readyz` said 200: the 2.5 s of the cost are those of a round trip.

At `aae8078` a fourth tester took the same steps, and then froze the gateway, or two validators, with payments waiting. With a limit of 3 s, every hold had 2.3 to 3.0 s left when it was logged, as without the steps.
The other direction is not followed at once: after all validators' clocks were stepped back by 2 s, holds lasted 1.1 s too long, until the gateway was frozen for a moment and caught up.
