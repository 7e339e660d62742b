# A waiting transfer was logged after its token was revoked

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested access, in a stall.

**Cause.** Revocation ended a token's requests, and not the entries that the client had accepted from them.

**Fix.** It withdraws the token's backlog. The writer drops each entry of that which has not left it, unless a caller that keeps its rights has sent the same.

**Tests.** `TestWithdrawnEntriesAreLoggedOnlyForOthers` and `TestATransferThatWaitsInAStallEndsWithItsToken`.

**Cost.** A token file that is unusable for a moment revokes every token, so what waited then must be sent again.

**Left.** An entry that was signed into a bundle, or forwarded, before the revocation may still be logged. A validator that has the bundle needs nothing more from the gateway.

The second test was seen to fail without the fix.
