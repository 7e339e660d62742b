# 883: false returns hold up a payee's events, without a horizon too

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the system at its limits.

**How it showed.** One processor sent 150,000 transfers a second for 30 s, each with an earlier position in `returns`. That is under a third of its quota.
The payee's stream fell behind by 1.6 s in every second, and another payer's events came up to 46 s late, with half of the cores idle. That was so in 3 runs of 3. Without `returns`, no event was late.
No one member is supposed to be able to cost the others without bound.

**Cause.** A stream has each return judged in turn, by `ScreenReturn` (`client/false_returns.go`). That reads the named position from the history's files, which took 19 µs, where a plain event took 0.9 µs.
So a stream carries about 50,000 a second. The allowance of [291](bug-291-false-returns-hold-up-events.md) applies only to payments that the history lacks.

The end of a hold read its hold in the same way.

**First fix.** A gateway reads all that a page of events names in one pass, on up to eight goroutines (`history/search.go`), and clears the returns that this refutes. The rest, and those of a Go feed, are judged side by side (`client/verdicts.go`). No verdict changes.

A stream that reads a million events from files, on three cores, three times each:

| Events a second, and CPU for each | Before | Only side by side | With one pass |
|---|---|---|---|
| False returns | 75,000 to 85,000; 12 to 14 µs | 96,000 to 100,000; 17 to 18 µs | 241,000 to 312,000; 6.5 to 8.4 µs |
| Holds and their lapses | 80,000 to 105,000; 10 to 13 µs | 243,000 to 267,000; 4.6 to 5.0 µs | 260,000 to 280,000; 4.3 to 4.6 µs |
| Plain transfers | 975,000, once | 975,000, once | 816,000 to 1,266,000 |

I expected the goroutines alone to be enough. They gained a fifth, since most of a look-up is opening a file and reading its directory.
The finder's script, with all its programs on three cores, had events 3.9 and 4.5 s late. It allows 5 s, but the delay still grew.

That left it open above about 80,000 a second for each core that a stream can have, where a quota admitted 450,000. In a history of many files a page's positions share no file, and a true return also searches the index.

**Fix.** From protocol 7 on, a quota counts a bundle as at least 768 bytes of work for each return (`Bundle.WorkUnder`). So the usual one admits 25,600 a second, and that of the instant preset four times as many.
768 is the most with which the longest chain still fits in every quota. The greater of the two works counts, and not their sum, so a bundle in which one entry in 32 is a return costs what it did.

| At the switch | What happens |
|---|---|
| A writer has bundles under way | It cuts at 64 returns or one chain under every protocol, so each fits |
| A leader is a seal behind its members | It counts the new way as soon as the switch is logged, and members only once that is in force |
| A member watches a liar's bundle that no longer fits | It drops it, or it would depose each leader in turn. A lowered quota had the same flaw, though one bundle always fitted |

| Not chosen | Why |
|---|---|
| Keep in memory a sieve of the payments that were made to each sender | It holds hours of a busy payer, and a liar then names older positions |
| Apply the allowance without a horizon too | Such a gateway promises to check every return |
| Give returns beyond a rate the outcome `over_quota` | A sound file of refunds would fail, where it now waits |
| Allow a bundle one return for each kilobyte of its work | No committee's rule would change, but a file of refunds would cost every validator a signature for each four |

**Test.** `TestFalseReturnsOfRecentPaymentsAreScreenedAsFastAsTheyCome` and `TestAPageOfScatteredPositionsOpensFewFiles` fail without the fix. `TestReturnsThatAreJudgedSideBySideGetTheVerdictsOfTheLogsOrder` and `TestEventsAtManyPositionsAreThoseAtEach` draw their cases.
`TestTwoCoresScreenAWholeQuotaOfFalseReturns` had the old quota's 450,000 written in, and now works the rate out from the rules.
`TestAQuotaCountsReturnsHoweverTheyAreBundled` and `TestReturnsAreBundledWithinTheQuotaAndFillMostOfIt` draw their bundles. `TestReturnsFillAQuotaFromProtocol7On`, `TestALeaderCountsReturnsOnceTheSwitchIsLogged` and `TestNoLeaderOwesABundleThatASwitchHasPutOverTheQuota` have the validators' part.

**Effect.** The finder's script had no event late, where it had them 4 s late and growing. It had to be told to judge a flood of 500,000, since the quota no longer admits the four million that it waits for.
The dearest returns that I could make name a million and a half true payments, at random. A stream took 35,600 of those a second, for 60 µs of CPU each, so their whole quota needs a core and a half for each stream, and six under the instant preset.

**What I broke.** The writer first marked a return on its queue's copy of a waiter, and three places compared whole waiters. For half an hour, a return that was withdrawn, forwarded or overtaken by a rival crashed the client or got no answer.
The simulator found that. Waiters can no longer be compared so, and `TestWithdrawnEntriesAreLoggedOnlyForOthers` has returns too.

**Cost.** A processor's returns beyond 25,600 a second queue, and its other payments behind them. A network of protocol 6 is not protected. A true return's payment is read once more. A client keeps up to 66,000 verdicts for its readers.
