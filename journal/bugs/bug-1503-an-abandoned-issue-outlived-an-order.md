# 1503: an issue that its caller had left was logged after a restart order

Date: 2027-01-10. Commit: 140bb2d9. Status: current.

**Found by** a model that tested the clients on real processes. It was [1446](bug-1446-a-cut-off-gateway-paid-a-rejected-key.md) with the authority's gateway: 100,000 were made for an issue of 50,000.

**Cause.** That fix dropped only transfers.

**Fix.** It drops every kind but those that can only stop money or change keys and the roster: freezes, embargoes, revocations and other attestations, claims, rotations and amendments. To drop one of those could leave a thief at work.
A request goes on or is dropped as a whole, so one that has such an entry goes on unless another moves money. The first form dropped a freeze that came with a thaw, which a model that tested it found. By its reading, that form dropped a Go program's revocation too.

**Test.** `TestOnlyWhatStopsMoneyOutlivesItsCallerAndAnOrder` has ten kinds, of which seven fail without the fix, and an embargo that comes with the lifting of another.

**Cost.** Any other entry that was answered `pending` before an order must be sent again.

**What is left.** A thaw that came with a freeze goes on with it, as under 5151f1b8. Another model showed one being logged after that account had been frozen again. Of the two forms that were built, this one loses no freeze.
Dropping single entries would mend both, but a client withdraws only whole requests, and that change was not tried. A test that shows it is in [a patch](../after-the-last-ci.patch), which is not applied.

That model also followed the guide word for word, and so sent a lost thaw again after the freeze that had undone it. The guide was at fault, and now has a row for that.
