# W4: ISO 20022 moved the wrong money

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Another currency was settled. A return went to the payer of another payment. A second payment under a used `TxId` got `ACSC`, or was paid twice with a UETR
added. A payment was returned three times. Tomorrow's payment settled today.
An independent review of payments and the independent check of the promises found it.

**What was mended already.** Each of those cases, as first seen. `TestInstantPayments` shows them on real processes: "bad transactions" for the currency,
"returns", "identifiers", and now "another zone" for tomorrow's payment.

**What was left**, each seen on real processes unless it says otherwise:

- A return whose position led to a payment without identifiers was paid, whatever other payment its `OrgnlEndToEndId` or `OrgnlTxId` named.
  `OrgnlInstrId`, customers' and agents' accounts, `RtrChain` and a second original amount were not compared at all. Now all that is said must be known to fit.
- Of two accounts of the ledger for one party, one was chosen. So was one of two answers that contradict each other. Both are now rejected, and nothing is submitted.
- If the first transaction's memo could not be read, as after the loss of a key, any other with the same identifier, accounts and amount got `ACSC`.
  Neither final status is sure there, so it is now `PDNG`, with the position to look up.
- A transaction that had been paid got `RJCT DT01` when it came again under a header with a more westerly zone. Looking its key up first is not enough, since the other copy
  may still wait at another gateway. So one that is early only by its header is logged with a deadline that has passed, and whichever copy takes the key decides for all.
- Other faults of a header rejected its transactions, which may have been paid under another. They now refuse the message (in a test of the reader).

**Tests.** The parts "two payments named", "contradictions", "an unreadable memo" and "another zone" of `TestInstantPayments`, and
`TestAFaultOfTheHeaderRejectsNoTransaction`. All failed before.

**Cost.** A bank that invents an `OrgnlTxId` for a payment without one gets `NOOR`. A transaction that is dated tomorrow can use up its identifier. After a memo key has been replaced,
an older payment that is sent again stays `PDNG`. No format changes.

**Tried by another.** The black-box scenarios of ISO 20022 were run again, and the reader was attacked by hand. Four things broke, and are mended:

- An answer that named its payment by `OrgnlClrSysRef` got `NOOR`, and the payment lapsed. Only returns read that element.
- An answer with the position of one payment and the UETR of another accepted the second. Now a number in `OrgnlClrSysRef` or `ClrSysRef` must name the same payment.
  The cost is that a bank which puts a number of its own in an answer's `ClrSysRef` gets `NOOR`. The part "answers by position" shows both, and failed before.
- The stricter comparison brought a wrong answer. Once a payment's memo could not be read, an answer or a return that repeated its `OrgnlTxId` got `RJCT NOOR`, although that
  very message may have moved the money before the key was replaced. It is now `PDNG`, unless the log itself contradicts it. The part "an unreadable memo" failed before.
- A copy that was read a second before the sender's midnight got `RJCT DT01` and left its key free, and one that was read a second later could be paid. In the last ten minutes
  it is now logged as expired too. `TestJustBeforeMidnightOnlyTheLogRejectsTomorrow` failed before; it tests only the reader.

That such a transaction uses up its identifier is what makes its `RJCT` final, so that stays.
A further reader read the changes to answers for a payment that is wrongly named, and for a final status where the memo cannot be read, and found neither. It ran nothing.
