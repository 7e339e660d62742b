# 1240: frozen archives made an audit give up

Date: 2027-01-10. Commit: c05cbc74. Status: current.

**Found by** a model that tested the fix of [887](bug-887-an-audit-gives-up-on-slow-coded-blocks.md), which caused it.

**How it showed.** Nine of ten archives froze in a fleet of 28 that prunes. Of 78 audits, five gave up without asking the tenth, and one had not ended after 200 s. None of 5151f1b8 failed.

**Cause.** Every silent validator lengthened the wait for the next, up to 32 s, although the silent were frozen and the rest refused at once. But only running ones lengthened the audit's patience. So two waits used that up.

**Fix.** Waits and patience now grow by one rule: the validators that are running and silent must outnumber those that have refused. Each that lets a whole wait pass is asked a question that waits for nothing, and the audit goes on meanwhile.

**An older mistake,** which the new test then showed in about one run of thirty. After a silence the audit chose the next validator, found that the turn was over, and chose again. The first counted as having had its turn, though it was never asked.
If that was the last archive, the audit went round the frozen ones again, and could give up. One that has just been chosen now keeps its turn.

**Cost.** One small question for each silent validator. Where some refuse and the rest are slow, more are made to gather shards.

**Test.** `TestSilentArchivesCostAnAuditOneShortWaitEach` fails without the fix.
