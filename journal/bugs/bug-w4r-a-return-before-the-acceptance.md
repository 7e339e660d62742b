# W4r: a return was told `RJCT`, and was then paid

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of ISO 20022 found it. A bank sent an acceptance and a return to a gateway that had hung, and then both again to its standby. There the return came first, and got `RJCT` `AM09`.
The first gateway thawed, and its copy was paid.

**Cause.** A return of a hold that was still open was rejected without being logged. That is sound only for a reason that stays true.

**Fix.** It is `PDNG`, with a reason, unless it is for more than the hold.

**Test.** The part "returns of what was not paid" of `TestInstantPayments`, on real processes. With the fix taken out it fails: the early return gets `RJCT` `AM09`.

**Cost.** The bank must send such a return again to get a final status.

**Tried by another.** Returns before an acceptance, before a refusal and for too much, and 60 races of two copies against the acceptance. Nothing broke. The first tester's script now gets `PDNG`, and then `ACSC`.
