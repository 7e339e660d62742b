# 1449: a gateway that could not tell yet answered 500

Date: 2027-01-10. Commit: e4f3008b. Status: current.

**Found by** a model that tested the clients across a restart order. Three calls of ISO 20022 got 500, "the entry is still pending". It was not repeated.

**Cause.** A client that is learning gives `ErrPending` for a look-up, and no problem was assigned to that. A message can meet it if the client begins to learn again after the call was admitted.

**Fix.** It is 503 `unavailable`, which callers retry.

**Test.** `TestAClientThatCannotTellYetIsNoInternalError` failed without the fix. It covers only the mapping.

**Cost.** None.
