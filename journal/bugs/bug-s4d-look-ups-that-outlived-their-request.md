# S4d: a message's look-ups outlasted its wait, its caller and its token

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** An independent tester of the clients gave a gateway a history of 491,520 transfers. A pacs.002 of 1,000 acceptances with `wait=1s` then took 5 to 8 s. A token with only `pay` sent 600 such messages and was revoked.
Two minutes later they still filled both of the gateway's cores, other tokens' transfers took up to 22 s, and SIGTERM did not stop it. Nothing was lost.

**Cause.** Each transaction costs two or three searches of the history. Each search read the whole tail in memory, up to a million postings. And the loops over a message's transactions, and over a camt.053's entries, never looked at their context.

**Fix.** Those loops stop when the caller leaves, the token is revoked or the gateway stops, and at the end of the same overtime that [H16](bug-h16-returns-that-do-not-wait.md) allows after the wait. They then submit nothing, since the part that was not
read might contradict the part that was. Each run of 1,024 postings in the tail also has a Bloom filter, under a secret seed, so a search reads few of them.

The tester's script now gets its 1,000 acceptances answered in 0.5 s, and the gateway is idle within 4 s of the revocation.

**Tests.** `TestAMessageIsSearchedForNoFurtherOnceItsRequestHasEnded` and `TestASearchOfTheTailMissesNothingAndReadsLittle`.

**Cost.** A large message with a short wait gets 503 if a long history cannot be searched in time. The filters take up to 2 MiB. No format changes.

**Tried by another.** With 3666960, on real processes, over 9,000 statements were read under load from three gateways that saved at different paces and were restarted. None lacked a line, and about 650 look-ups by UETR all found their payment.
The first tester's 1,000 acceptances took 0.5 s after 491,520 transfers. **The parsing of messages is not rationed, though.** At that commit, a token with only `pay` kept 600 large pacs.002 open at a gateway with two cores.
Another token's transfers then took up to 17 s, `/readyz` gave 503, and three of four instant payments lapsed. Eight at a time did no harm. Revoked during such a burst, the token kept the gateway busy for 3 s and 9 s more.

**That is mended too.** A token's messages are now read on at most half of the cores, and one whose turn does not come within its wait and the overtime gets 429. With that tester's script, the other token's transfers took at most 0.4 s,
its instant payments were all settled within 1.1 s, and `/readyz` never failed. `TestATokensMessagesWaitForTheirTurnToBeRead` holds the rule.

**Tried by another.** At c260bde, on a gateway with two cores, a second tester had one token keep 600 large pacs.002 open, and then 170 pacs.008 of 1,000 payments. Another token's transfers took at most 0.6 s, its slowest instant payments were settled in 1.1 s,
and `/readyz` never failed. **A token's own small messages wait behind its large ones, and that wait counts against a payment's time limit.** Behind 8 large ones its payments took 0.6 s, and behind 200 up to 7 s. Behind 640, which took 30 s to read,
six of six got `RJCT` `TM01`. Before this change, behind 600, six of six were paid, after 20 to 25 s. Payments to that token lapsed in both: six of six, and four of six before.

**The wait for a turn** was at first taken out of a payment's time limit, as that tester found. The limit now runs from the turn. `TestTheWaitForATurnIsNotTakenFromAPaymentsTimeLimit` fails without that.
A token that floods its own gateway can still be too late with its own acceptances.

**Tried by another.** At cb1390a, on real processes with a time limit of 4 s, a third tester sent 194 payments in six rounds, five of them behind 400 large messages. The gateway was also frozen or killed, or the log stalled, and copies went through a standby.
None was paid twice or after its hold's end, no two final statuses differed, and every balance was right. No hold ran for more than 4.03 s from its entry. `AccptncDtTm` and `RjctTm` still bound it, and a 429 or a caller that left logged nothing.
Queued payments with neither were paid when accepted in time, where the commit before gave `TM01`. **So such a payment can be paid later than the limit after its call**: one was logged 25 s after it. "Since the gateway took it", in iso20022.md, now means its turn.
With the second tester's script and 640 messages, six of six payments got `ACSC`, and six of six to that token still lapsed. The black-box scenarios `iso`, `iso-crash`, `iso-hostile` and `returns` held with seed 4. `iso-scheme` broke only I1, as it has before (W4p).
