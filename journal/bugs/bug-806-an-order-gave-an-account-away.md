# 806: after a restart order, an account's number went to another customer

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tried other systems' reported failures lost the blocks with an opening and a payment to it. After the order the next opening got the same number, and the repeated payment went to that customer.

**Cause.** An order left a gap in positions and generations, and none in accounts.

**Fix.** Under protocol 7, to which every new order switches, an order adds closed accounts to each book. Nobody need say how many: the default is the largest quota of `new_accounts` that the lost blocks can have had.
A repeated payment gets `account_closed`, and the processor can reopen the number for its own customer. A gateway's mirror finds the gap from its tip. No entry records it, so a scan that is under way is dropped, and no bookmark is made until the next checkpoint.

| Other option | Why not |
|---|---|
| The proposer names every count | Silence would mean none. It is kept as `--opened`, to save memory |
| Numbers that do not exist, without a balance | Every transfer would check a list of ranges. A closed account's mark is in what it loads anyway |
| The client opens and closes fillers | It uses up the quota, and binds no other writer |
| The guide repeats the openings in their old order | One other opening in between gives the money away |

**Tests.** `TestNothingNewPassesForSomethingLost` draws logs, cuts and orders. `TestAPaymentToALeftOutAccountIsRejectedUntilThatIsReopened`, `TestCheckpointsAndBookmarksHaveTheAccountsThatAnOrderLeftOut`,
`TestAMirrorHasTheAccountsThatARestartOrderLeftOut` and `TestAnOrderLeavesOutWhatTheQuotasAllowed`. Every test that makes an order now has such accounts.

**Cost.** A new protocol. Each order takes 120 MiB of every validator's memory with 60 processors and default quotas, and lists of accounts and balances grow by as many rows. For about five minutes after an order, a start replays from the last checkpoint before it.

**Still open.** An order that knows nothing of an earlier one closes the same numbers, and then gives out those that the lost log did. The same goes for a processor's own number, if nobody knows the amendment that added it.

No fix can mend that. In one run a disaster takes a few quiet blocks. In another, an order was made on the same backups, amendments raised the quotas and added processors, every number that a book or a roster can have was given out, and all trace of that is lost.
The proposer and the validators hold the same in both. After the first they must give out some number, or nobody could ever join or open an account. In the second, that number had an owner.
Gaps that grow with the date would only make it less likely, at 120 MiB of every validator's memory for each step.

**Expected to fail.** `TestAnOrderThatForgetsAnEarlierOneGivesNoAccountAway` shows an order that gives out the number which the log of an unknown order did.
