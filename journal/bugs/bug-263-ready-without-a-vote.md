# 263: a validator that cast no vote was ready

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** With a hung disk, or a clock 10 s off, a validator passed `/readyz` and the roll of `amend submit`. Stopping one more, or adding one, stopped the log.
A model that tested the operator's tools found it.

**Cause.** `Voting` meant that it may vote, and the roll asked only whether it had rejoined.

**Fix.** `node/turnout.go` compares the heights on which it was asked with the votes that left the write-ahead log. `/status`, `/readyz`, the metric and the roll all use that.
A commit for a header that its own clock refused does not count, since it is of no help when the validator is needed. The roll needed no new message, so older clients gain too.

| Option | Verdict |
|---|---|
| Look for its bit in the seals | A seal has only the quickest quorum, so a healthy distant region would never be ready |
| Require a prepare vote | A slow validator often gets the certificate first, and rightly casts none |
| Count every height without a vote | An aggregator that does not ask its row could make all of it unready, and block its own removal |
| **Count the heights whose draft it had** | Only this was built. It misses a validator that no draft reaches |

**Tests.** `TestAValidatorWhoseDiskHangsIsNotVoting`, `TestAValidatorWhoseClockIsWrongIsNotVoting`, `TestAValidatorIsMuteOnlyIfItIsAskedInVain` and `TestAValidatorSaysWhenItsClockKeepsItFromVoting`.

**Cost.** A validator whose fsync takes over 3 s is unready meanwhile.
