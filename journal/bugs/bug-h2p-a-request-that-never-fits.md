# H2p: a request beyond `--max-pending` was told to try again for ever

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester suspected it from the code. An idle gateway with `--max-pending 3` answered four transfers with 429, which tells a caller to send the same again.

**Cause.** One comparison served both for "no room now" and for "no room ever".

**Fix.** The gateway answers 413 `too_large`, and names the limit. The library answers `ErrInvalid`.

**Tests.** `TestARequestThatCanNeverFitIsNotToldToTryAgain`, and the submissions with `MaxPending` in the library's tests.

**Cost.** A request of more returns than the limit is refused too, although its parts could have taken turns.

**Tried by another.** An independent tester sent transfers, openings and pacs.008 messages to a gateway with `--max-pending 3`. More than three entries got 413, three were taken, and requests that only met a full gateway still got 429.
A payment with both a UETR and a `TxId` takes two entries, so two of those got 413. No fault was found. The changed test lost one case, which a test of the gateway still has: see the verdict in `c7b185c:results/checks/changed-tests.md`.
