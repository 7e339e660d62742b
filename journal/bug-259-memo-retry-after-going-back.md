# Under c7b185c, the retry of a paid transfer with a memo is a conflict

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that followed leads, after going back from e0575b3.

**Cause.** Later releases log a memo encrypted. c7b185c compares the logged bytes with the request's text.

**Why it is not fixed.** The answer is computed by c7b185c from the log and the request alone, and is `committed` only if the log has the text itself.
So the only change that a later release can make is to log memos in the clear under protocol 3. Every validator would then read what e0575b3 promises to hide, and that cannot be undone.

Nothing is paid twice, and a look-up of the key gives the first result. A sender that may go back can set `raw_memo`.

**Test.** `test/known/scripts/leads/memo-retry-conflicts-after-going-back.py`, which is expected to fail.

**Checked by a model that did not write it.** The argument holds for memos that are already logged. Under protocol 3 a gateway could refuse new transfers with encrypted memos, at the cost of having none until the switch. That is untried.
