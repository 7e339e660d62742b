# A copy of what an older release paid with padding is found by its memo

Date: 2027-01-09. Commit: 537f0ad. Status: current.

**Problem.** e0575b3 and c7b185c hashed identifiers with the space around them. A copy without that space has another key, and was paid again
([bug 653](bugs/bug-653-space-around-an-identifier-paid-twice.md)). The log has only the hash.

| Option | Verdict |
|---|---|
| Try likely paddings | An identifier of 10 characters has 4^25 ways to end, and a file has five that count |
| `PDNG` for every unlogged transaction without a UETR whose message is older than the switch to protocol 5 | It misses the likeliest case, a file that is exported again and so has a new `CreDtTm`. It also holds back every file that was made during the upgrade |
| Claim the trimmed keys of all old payments, once | No memo has the `PmtInfId` |
| Look the transaction up among the old memos | Chosen |

**Choice.** On a network that began before protocol 5, a gateway indexes what its processor sent before the switch. It takes a hash of the amount and the trimmed `TxId` or `RtrId`.
Without one it takes the `MsgId`, `InstrId`, `EndToEndId` and the creditor's account. For a memo that it cannot read, it takes the reference and the payee's processor.
A transaction whose keys are free and whose hash is there gets `PDNG`, with the position, and spends nothing.

It does not get that payment's status. Two files can differ only in their `PmtInfId`, and `ACSC` for one that was never paid would be worse than `PDNG`.

A gateway with a horizon has dropped the old memos. At first the date decided there after all, and a copy with a new `CreDtTm` was paid. That was called a limit, wrongly: the log has the memos.
The gateway now reads its own entries again, from the switch back to genesis, and saves the index. It begins at the switch, and not at its horizon, so the cost does not grow with the network's age.
If the blocks are pruned everywhere, it cannot find out, and leaves pending all that could be a copy. Indexing events as they pass the horizon was not chosen, since folders exist that have passed it.

**Cost.** Nothing on a network that began with protocol 5 or later. Elsewhere, 16 bytes of memory for each old message that was paid or held. After each start, the first new transaction without a UETR waits for a
bisection of the log, and for one reading of the old events. That was not measured on a large history.

**Tests.** `TestWhatAnOlderReleasePaidWithPaddedIdentifiersIsNotPaidWithOtherSpace` has the real e0575b3 pay seven kinds of padded message, and sends each trimmed, with other space, and with a new date, also to a gateway with a horizon, whose file is absent, sound and damaged in turn.
It replaces the part "never sent padded again" of `TestWhatAnOlderReleasePaidWithAPaddedAccountIsNotPaidOnceTrimmed`.
That part stood in for the old release with a JSON transfer under the padded key, which had no memo and another amount, and so was like nothing that a release has logged for a message.
