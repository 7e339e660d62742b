# W11a: a camt.053 left out open holds, or had a payment twice

Date: 2027-01-06. Commit: d7805bf. Status: superseded by [Every element of a message is obeyed, carried or refused](../every-element.md).

**How it showed.** An independent tester of ISO 20022 found three cases, with no fault. The balances and the booked entries were right in each.

1. While a payee accepted holds, about one statement in twenty had 390 entries for 400 payments.
2. A hold that was accepted between two pages was `PDNG` on the first, and `BOOK` on a later one.
3. A hold from before the period was missing, although it was still open at the end.

**Cause.** A period that was not over had no last position, so each read of the history saw a later log than the one before. And only the period's own lines were read.

**Fix.** Such a period ends at the position that the history had when the first page was asked for, and the `Link` carries that time as `before`. Older holds come first. They are among those that are open now or have ended since,
and the search stops once they add up to what the account had set aside at the start.

The payee's statement still has no open holds, since a hold is on the payer's account. The guide now says "on the account". `GET /v1/holds` lists those that a payee has to answer.

**Test.** The part "holds in statements" of `TestInstantPayments`, on real processes. It has the second and third cases. The first is a race with the same cause as the second, and was tried with the tester's script.

**Cost.** Following the links no longer catches up with the log. A statement with `since` passes over the processor's open holds once for every 10,000 that the account had then, and the account's later holds as far as the end of the last of those.

**Tried by another.** 60 random statements of 3,585 pages, taken while holds were placed and ended, all matched the audit. But the first fix listed all of the processor's holds, a thousand at a time: with 160,000, eight statements
at once all got 503. It now asks for the account's alone (`TestOneListFindsAnAccountsHoldBehindManyOthers`, which fails if the writer lists all accounts' holds), and those take 0.2 s. With a horizon, the older holds were fetched one by one, which the fix of W5b has mended.
The guide now says that `after` leaves out older holds too, as it must for paging to end, and that a period which has not begun is empty.
A third tester got 1,000 older holds from a gateway with a horizon in 0.3 s. The list still takes one pass for every 10,000 of the account's own older holds, on each page that shows any: with 200,000 on one account,
a page took 3.5 s, and sixteen at once took 20 s, which is twice their `wait`.
