# 820: a recall at a closed account failed every audit

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested a record of clients' calls against the promises.

**How it showed.** A payee closed an account, and then declined a recall of a payment to it. From then on every audit ended with `account 1:7 is overdrawn`, and settlement stopped for want of flows.

**Cause.** A closed account's stored balance is the mark −1. The audit looks at each payer's balance after a block, and kept its own list of accounts to leave out: those closed in that block. A notice is a transfer of 0, which an account that was closed earlier may send.

**Fix.** The list is gone. The audit takes the mark for what it is in any book that has closed accounts, so logs that already have such an entry pass.
In such a book, an overdraft of exactly 1 now looks like the mark until the audit next settles, where `State.CheckAll` counts the marks against the books.

**Also tried.** Counting only debits above 0 mends the script, but keeps the second list, which a payment and a closure in one block need.

**Tests.** `TestALogThatJoinsEveryEntryWithEveryStateOfAnAccountPassesAnAudit` draws 26 moves against 9 states of an account, with suspensions and restart orders, and requires that every pair has met. It failed without the fix, and found nothing else.
`TestEveryLogThatValidatorsSealPassesAnAudit` audits the simulator's logs. It passed for 300 seeds.

**Cost.** One map less for each block.
