# 131: three costs had no ration

Date: 2027-01-09. Commit: c88b187. Status: current.

**How it showed.** Reviews found them by reading: see [S11](bug-s11-costs-without-a-ration.md) and [S1](bug-s1-strangers-over-http2.md). None was shown on real processes.

| Cause | Fix | Test |
|---|---|---|
| A validator checked the signature of every bundle that a member passed on, on its spare threads, even if it was spent or held | Only the core checks those, if it needs them, within the sender's share of its time | `TestOnlyBundlesUnderAQuotaAreCheckedAhead` |
| Clients that stopped reading held the places for answers, which a replay needs too | Replays have places of their own | `TestAReplayWaitsForNoClient` |
| Anyone could have a gateway make TLS handshakes without end | Hosts that have shown no token take turns at 100 a second, after 512 at once | `TestAFloodOfHandshakesDelaysOnlyItsOwnHost` |

The first two tests fail without their fixes. The third is of the new ration alone.

**Cost.** Sixteen more answers may be in memory. Overdue bundles that only members bring are checked on the loop.

**Left.** A member's useless messages are still read and decoded. To drop true bundles would let a processor frame its leader, and to stop reading would hold up votes.
Many keys that stop reading can still delay other clients' large answers and a restoration's, by 2 s for each eight. A stranger behind the same proxy as a token's holder has no ration.

**Tried for the keys.** An answer that has stopped moving gave way sooner, the longer the line was (the code was not kept). Behind sixty deaf keys, another then waited at most 4 s, and not 19.
But 96 honest readers that take a piece every half second then needed 105 s, and not 12. It was not kept, and `TestManyKeysThatStopReadingDelayAnotherOnlyOnce` is expected to fail.
