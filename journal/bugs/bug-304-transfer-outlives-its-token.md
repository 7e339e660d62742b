# A waiting transfer was logged after its token was revoked

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

*A revocation now has [a position in the log](../revocations-in-the-log.md), which settles the race below.*

**Found by** a model that tested access, in a stall.

**Cause.** Revocation ended a token's requests, and not the entries that the client had accepted from them.

**Fix.** It withdraws the token's backlog. The writer drops each entry of that which has not left it, unless a caller that keeps its rights has sent the same.

**Tests.** `TestWithdrawnEntriesAreLoggedOnlyForOthers` and `TestATransferThatWaitsInAStallEndsWithItsToken`.

**Cost.** A token file that is unusable for a moment revokes every token, so what waited then must be sent again.

The second test was seen to fail without the fix.

**Bundled entries.** A gateway that was cut off had signed a transfer at once, and first sent it after the revocation. Now a withdrawal that finds an entry in a bundle, or forwarded, stops sending it and empties the queues of the links.
The writer takes a new generation, which voids every copy, and then drops the entry. It signs that swap before it gives up the old generation, so an HSM that is down stops nobody else's payments. In that case the bundle goes on.

The tests are `TestAWithdrawnEntryThatWasBundledOrForwardedIsVoided` and `TestAWithdrawalKeepsTheGenerationWhileTheKeyCannotSign`. The finder's script no longer pays.
Other tokens' entries wait one seal more, and a forwarder becomes the writer.

A bundle that had left the gateway before the revocation races the swap. No gateway can prevent that: a validator that has it needs nothing more, and it may be sealed already.

TestAWithdrawnEntryThatValidatorsHoldIsVoided was expected to fail. It withdrew such an entry in a stall.
