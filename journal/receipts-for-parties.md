# Receipts only for their parties

Date: 2027-01-08. Commit: d082bf7. Status: current.

**The problem.** Only gateways asked whose a receipt was. With its own key, a processor read all 160 of its rivals' transfers in 21 calls of `ReceiptAt`.
Validators must refuse, and then a liar can refuse a true party. A false "not yours" would also make a gateway reject a valid return.

| Option | A refusal costs, at 960 validators | Flaw |
|---|---|---|
| Believe one refusal | 1 request | One liar denies anyone |
| Count f+1 refusals | 320 requests, each a block read | Any stranger's false return sets that off. Few validators may have an old block |
| Look in the gateway's history | Nothing | The library has none, and a horizon cuts it |
| **Answer with the asker's own update for that block** | 1 request, two block reads | The payee of a failed payment is no party |

An update is already proved complete by the processor's tip. If it covers the position and lacks it, the entry is others' business. That needs no new message,
and its header is believed by the same rules as a receipt's. `TestOneAnswerProvesThatAnEntryIsOthersBusiness` counts one request among 60 validators; nothing ran at 960.
`TestLiarsDenyNoPartyItsReceipt` tries eight lies. The flaw is a gain too: a payee no longer learns that a payer lacked funds.

**The rest of what a processor can ask.** Blocks were refused already, and updates, pages and chunks, those of holds too, are only its own. Recalls read its updates. Status, holdings, routes and bookings have
no entries. Validators' HTTP pages have counts, headers and amendments. The console's look-ups need its token.

**What needs a new format.** A receipt shows its run, and its bundle's results. A manifest has one flat hash, so whoever verifies it sees every book: totals, sums held, and frozen accounts.
An update from before a processor joined has the authority's tip.
