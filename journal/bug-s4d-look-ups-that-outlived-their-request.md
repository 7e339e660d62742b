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
