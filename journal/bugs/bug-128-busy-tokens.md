# 128: eight busy tokens rebuilt a backlog of minutes

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** A tester of [H4d's fix](bug-h4d-a-backlog-of-minutes.md) found it. Beside a slow log, eight tokens had 507,904 entries accepted, and a quiet token's transfers waited behind them.

**Cause.** The limit for a late log was each token's own, and all entries shared one queue.

**Fix.** The limit is shared again, but refuses only tokens that have 256 entries unanswered. The entries of one that stays within that go to the front of the queue, if they are still in it after 0.4 s.

**Tests.** `TestBusyBacklogsShareTheLimitOfALateLog` and `TestAHurriedSubmissionGoesAheadOfTheQueue` fail without the fix.

**Cost.** While the log is late, a token with a few hundred entries waiting gets 429 because of others'. Each move copies the queue. What comes in the first 2 s of a flood is still accepted, up to `--max-pending`.
