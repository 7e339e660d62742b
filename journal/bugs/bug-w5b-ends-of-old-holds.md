# W5b: the ends of old holds held up a stream, silently or for ever

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the clients let holds outlast a gateway's horizon, and then accepted them. On loopback, 16,000 acceptances took 65 s to stream, and a new hold
behind them was seen 46 s after it had lapsed. With 50 ms to the validators, 2,000 gave no event at all: the consumer gave up after 45 s, and began again at the same place. `/readyz` said 200.

**Cause.** The end of a hold is shown with the hold's reference, which only a receipt still had. Receipts were fetched one after another, and none was kept. A stream sent nothing until it had
1,024 events, and dropped those that it had if one failed. Both kinds of statement had the same loop within their `wait`, and so had returns: see [W2v](bug-w2v-many-returns-of-old-payments.md).

**Fix.** `Client.EntryAt` (`client/past.go`) fetches up to 32 receipts at once, keeps all 16 entries of the run that each proves, and goes on when its caller has left. A stream sends what is ready
before it waits. Once it has waited for holds longer than a current gateway may lag, or 15 s for one, it says so and ends, and the consumer resumes there or at its standby.
A statement whose wait runs out ends its page early, with `more` or a `Link`. The tester's two cases now take 5.8 s and 0.8 s, and the new hold is seen in time.

**What a liar gains.** Nothing is kept that a verified receipt does not prove. A token that fills the 32 places leaves each other caller the one fetch of its own that it had before.

**Tests.** `TestAGatewayGetsThroughManyEntriesFromBeforeItsHorizon` puts 600 ms before real validators, and compares the stream and both statements with those of a gateway that has no horizon.
`TestOneReceiptGivesItsRunAndNoMore` and `TestAShelfIsBoundedAndKeepsTheLargestRequest` check what is kept.

**Cost.** A client that reads old entries keeps up to 96 MiB of them. Holds that are scattered over the log still cost a receipt each, and so a block of the key's quota: some 240 a second
in the tester's case. A stream that needs more than that ends every ten seconds and says why; only a gateway whose horizon is longer than its holds is quick then.

**Not chosen.** Keeping open holds in the history would do nothing for a gateway that starts with no folder, as the tester's did. Leaving the reference out would give two gateways different events.

**Tried by another.** Some 2,500 holds were scattered among 30,000 entries, and then accepted, refused, left to lapse or left open. With 200 ms to the validators, one of them frozen, and a `wait` of 300 ms, the streams and
both kinds of statement of payer and payee matched those of gateways without a horizon, but for the UETRs of W4u. The first tester's 2,000 acceptances took 0.8 s. Nothing broke. No stream was slow enough to be ended, and the cache was never full.
