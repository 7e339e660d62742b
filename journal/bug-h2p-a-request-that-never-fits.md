# H2p: a request beyond `--max-pending` was told to try again for ever

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester suspected it from the code. An idle gateway with `--max-pending 3` answered four transfers with 429, which tells a caller to send the same again.

**Cause.** One comparison served both for "no room now" and for "no room ever".

**Fix.** The gateway answers 413 `too_large`, and names the limit. The library answers `ErrInvalid`.

**Tests.** `TestARequestThatCanNeverFitIsNotToldToTryAgain`, and the submissions with `MaxPending` in the library's tests.

**Cost.** A request of more returns than the limit is refused too, although its parts could have taken turns.
