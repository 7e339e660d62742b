# T5: four false sentences about the gateway

Date: 2027-01-05. Commit: 0305e46. Status: current.

**16,384 transfers in a request.** With all their terms they were over the 4 MiB of a body, and got 413. A body may now have 16 MiB, which only memos can fill.
`TestOneRequestHoldsAllItsTransfersWithAllTheirTerms` failed before. The cost is that one request can make a gateway hold four times as much.
An independent review of money and audits found this and the next, one of the gateway found the third, and independent tests on real processes found the last.

**`accept POSITION` and `return POSITION`** failed as the guide has them, since they went to processor 0's gateway. In a local network they now find the payee by the
position's receipt. The part "exit codes" of `TestInstantPayments` failed before. It costs a few more calls.

**A folder that was emptied** made the gateway exit at its next save, where the guide says that it goes on. The folder is now made and locked again, and a file that is
deleted while it is written counts as damage. `TestAGatewayOutlivesTheLossOfItsFolder` failed before, on real processes; `TestAFolderThatIsEmptiedIsMadeAndLockedAgain` has the
deletion in mid-write. What was deleted is read from the log again when it is needed, or at the next start.

**Eight bytes an account.** A gateway with 20 million accounts took 34 to 47 bytes for each. A heap profile shows that the mirror does take eight (144 MB). The statements' running balances take
eight more, and the rest was a whole copy of those at each save and start, and garbage. A copy is now written and read a page at a time, with a note of what
changed meanwhile. The index of a segment is written likewise, and garbage is held to 48 MiB in place of 128. `TestACopyOfTheBalancesTakesNoMemoryOfItsOwn` failed before, with 8 and 16 bytes an account.

Paid at 200,000 transfers a second for a minute, on three cores with its four validators, that gateway had 0.54 to 0.59 GB once it was warm, and now has 0.48 to 0.53. Its peak fell from 0.61 to 0.55 GB
(one run each). So the whole process still takes about 25 bytes an account at that size: sixteen, and some 200 MB that do not depend on the accounts.
To do without the running balances, every page of a statement would have to add up all later lines, so they stay. The costs are a lock for each posting, and more collections.
The files are as before.

**Tried by another.** The tests of the large request and of the lost folder were run again, also under the race detector. The copy of the balances was read against changes and
failures in mid-write. Nothing broke. The memory with 20 million accounts was not measured again.
