# 859: after a key was replaced, a paid return stayed pending

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested ISO 20022 on real processes. A paid return that quoted `OrgnlTxId` got `PDNG` for ever, though the gateway had its tagger. So did a recall that quoted a customer's IBAN.
A model that checked a record of calls saw the same for the retry of a transfer with a memo in JSON, after its key and its folder were lost.

**Cause.** The gateway gave up when it could not compare the quotation with the payment's memo, and never looked the return's own key up. And only a message deposited the tagger, so a processor that spoke only JSON never got it back.

**Fix.** As in [808](bug-808-a-logged-transaction-was-judged-afresh.md): that only keeps a new transaction from being submitted. A memo in JSON now makes the deposit too. It does not wait for that, since a retry without the tagger is pending, and never paid twice.

**What is left,** which is listed as 1085. A deposit's key has no date, so a gateway with a horizon makes none without `--keep-undated`. Mending that needs an index that keeps those keys alone. `TestAGatewayWithAHorizonDepositsTheTaggerOfItsMemos` is expected to fail.

**Test.** `TestASettledMessageKeepsItsStatusAndItsDelivery`, and `TestTheRetryOfAMemoOutlivesALostKeyAtAProcessorThatSendsNoMessage`.

**Cost.** Two attests for each memo key. The authority can now confirm a guess of the memos of a processor that sends no ISO 20022, as it could for all others.
