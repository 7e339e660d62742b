# 660: the retry of an old memo stayed pending after the switch

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that tested the switch to protocol 5. Beyond a gateway's horizon, retries of paid transfers with memos stayed `pending` while the only archive was down.

**Cause.** The fix of [113](bug-113-a-lost-key.md) gives a memo other bytes under protocol 5. So the index called the retry a conflict, and the first copy had to be fetched.

**Fix.** Before it fetches, the client asks its index for the entry as protocol 4 would have encrypted it.

**Test.** `TestTheRetryOfAMemoFromBeforeProtocol5NeedsNoValidator` fails without the fix.

**Cost.** One more encryption for such a retry.
