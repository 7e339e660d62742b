# One payer's backlog made another's payments lapse

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** the project's own tests, and again by a model that checked the promises. A payee that fetched by `after`, as `tidewater receive` did, reached an instant payment only after 96,000 holds of another payer.

**Cause.** `after` gives the log's order, and the command had no other way.

**Fix.** `tidewater receive` takes a cursor, with which payers take turns.

**`after` itself has no fix.** It is defined as the first message after a position, and its caller asks next from that message's position. So its k-th answer is the k-th message of the log, whatever the gateway does,
and a payment behind 96,000 others takes 96,000 round trips.

| Remedy | Why not |
|---|---|
| Let a later payment go first | The caller passes the earlier ones, and loses them |
| Give it with an earlier position | The gateway cannot tell a retry from the next call, and callers name payments by that position |
| Leave out holds that have lapsed | The backlog can be of open holds, or of posted transfers |
| Have the log bound what one payer sends one payee | At 40 ms a round trip the payee takes 25 messages a second, and the target's peak gives it over 3,000 |

**Tried,** in code that was not kept: another payer's hold that lapses sooner is delivered once out of turn, under the caller's own position. Behind 10,000 holds, on the real programs:

| | The payment comes with fetch | The same question twice | All fetches |
|---|---|---|---|
| Now | 10,002 | The same message | 9 s |
| In that attempt | 1, under position 0, and again with 10,003 | Two messages | 50 s |

It was not kept. A payee that tells messages apart by `Tidewater-Position` would credit that payment twice, and leaving out the second delivery loses it if the first answer is lost.

**Why no other attempt can work.** The guide of 5151f1b8 says that `after` "fetches strictly in the log's order, so a backlog then delays everyone behind it", and its own examples fetch one known message with `after=$((AT - 1))`.
So for every position p of a message, the answer to `after=p-1` must be that message. A fetcher that has just been given p-1 asks exactly that, and the gateway cannot tell the two apart.
By induction, a fetcher is given every message of a backlog before any later one, whatever the gateway remembers. Only a smaller backlog or a faster fetcher helps.
A page of `limit=1000` is the faster fetcher, and one that takes 3,000 a second needs a payer held to less than that, which is under an average processor's share of the peak.

**Test.** `TestInstantPayments`, part "commands". The part "after" of `TestOnePayersHoldsDoNotDelayAnothersMessage` is expected to fail.

**Cost.** None.
