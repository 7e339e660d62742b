# Payments at the gateway: chains, returns, dates and ISO 20022

Date: 2027-01-05. Commit: 5e19dc7. Status: current.

The ledger's side is in [payments.md](payments.md). These are the choices between it and a caller.

[A later entry](instant-payments.md) adds up returns, puts the currency in genesis, and carries names to the payee.

## A chain meets idempotency keys

Validators link a transfer to the next one in its bundle. The writer used to treat entries one by one: it dropped those whose keys
were logged, and cut a bundle wherever it was full. Either would have joined the rest of a chain to a stranger's payment.

| When a key of a chain is taken | Trouble |
|---|---|
| Submit the rest | They would post without their partner |
| Log the rest as `linked_failed` | It needs an entry that says "fail", and it spends keys on a caller's mistake |
| Refuse the request with 4xx | A writer that is still learning the log finds out only after it has accepted the request |
| **Submit none; free keys get `conflict`** | `conflict` no longer implies that the key is logged |

That breaks an old invariant: a pending key used to be certain to be logged, so a second asker needed to keep only a hash of its
contents. A key in a chain may be withdrawn, so whatever meets one is parked whole and submitted again afterwards. A test has three
writers depose each other while they are given overlapping chains, and checks every logged chain and every answer.

## Returns, lookups and dates

- **A return is a field of a transfer**, and not a call of its own, so it can have a deadline, be linked, and look the same in a
  request as in a receipt. The gateway checks the named payment against its history. It does not add up partial returns: that needs
  an index by payment, and would still not bind a second gateway.
- **A lookup shows the key's contents.** The index has all of a plain transfer, and the history has whatever moved money. Only
  for the rest, such as a rejected transfer with a reference, are validators asked, for a second at most.
- **Statements by date have no index.** Time only grows along the log, so a binary search over the events finds the position.
  Each chunk of events is of one block, and stores its time once.
- **Every result has a time**, which made a record of the key index 64 bytes in place of 56.

## ISO 20022

- **The key** is the UETR, or else is derived from `TxId`, and only then from `MsgId` and the transaction's place. `MsgId` alone
  would pay twice when a sender repacks an unanswered transaction into a new message.
- **Messages are read into a small tree.** `encoding/xml` fills a struct from the last of two amounts, and says nothing. The
  generated bindings of `moov-io/iso20022` rest on it too, and that module is 39 MB. We use it only for the standard's schemas,
  against which a test validates what a running gateway writes, with `xmllint`.
- **What cannot be honoured is refused**, such as a later settlement date. Ignoring it would pay too soon.
- **The currency is a flag with no default.** The ledger has only minor units, and a wrong guess at the digits is a hundredfold error.

Incoming messages are not validated against the whole schema. Names and addresses do not reach the payee, since a reference has 64 bytes.

## The rate and the wait

    tidewater bench --committees 4 --committee-size 7 --processors 16 --accounts 2500000 --rate 100000 --duration 20s --audit [--terms | --holds]

Each cell is three runs' p99 in ms, on 32 cores that other work was overloading. A hold's wait covers both of its trips through the
log. In the first row the quota on work in a batch was raised by hand.

| Load average | Plain | Deadline and reference | Holds that are accepted |
|---|---|---|---|
| 25 to 56 | 130, 134, 418 | 215, 241, 147 | 6,586, 428, 405 |
| 22 to 77 | 114, 407, 308 | 265, 195, 364 | 6,279, 64,356, 13,124 |
| 108 to 175 | 308, 363, 397 | 492, 452, 744 | No answer for 24 to 77% within 25 s of the end |

Plain transfers, and those with terms, kept their rate in every run. **Holds did so in two runs of nine.** In one further run that we
watched, a validator used a third of a core, slots were fenced, the seal changed view 14 times, and no hold was answered for 6 s on end.
Once acceptances fall behind, the busiest processors reach their quota of open holds and get `over_quota`. At 25,000 a second, under a
load average of over 100, every hold was answered, with a p99 of 854 and 933 ms. We have not separated the machine's overload from a
fault of our own, so the rate that holds can sustain is not known.
