# 1322: memos under made-up keys held up all of a payee's events

Date: 2027-01-10. Commit: 1a7fda43. Status: current.

**Found by** a model that timed a stream behind each kind of entry, and read why memos were slow.

**How it showed.** A memo begins with its sender's public key. One processor put 32 random bytes there in each. The payee's stream then carried 17,000 events a second, and a quota admits ten times as many.

**Cause.** Each new key costs a key agreement, which takes 55 µs. A Go feed opens memos in the same way.

**Fix.** A sender is allowed 256 keys that the log does not have for it, and one more each second (`mayAgree` in `client/memos.go`). Beyond that such a memo is shown raw. Logged keys, and those that are at hand, cost no allowance.

A stream also wrote every event with a memo, a hold or a return by reflection, and now writes those by hand. It reads 200,000 events on three cores:

| Events a second | Before | The allowance alone | With both |
|---|---|---|---|
| Made-up keys | 17,000, once | 192,000, once | 483,000, once |
| Sound memos | 251,000 to 266,000 | | 298,000 to 433,000 |
| Holds and their lapses | 301,000, once | | 743,000, once |

| Not chosen | Why |
|---|---|
| Open only memos under logged keys | A processor need not have one, and its memos are read today |
| Open a page's memos side by side | I took decryption for the cost. It gave 395,000 to 430,000 for a quarter more CPU. The figure for made-up keys with both was taken with it |

**Tests.** `TestMemosUnderMadeUpKeysCostOnlyTheirSender` fails without the allowance. `TestEventsAreWrittenAsByReflection` draws the further fields.

**Cost.** A liar's memo may be raw in one answer, and open in another.
