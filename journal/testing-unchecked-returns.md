# Unchecked returns, rushes and cheaper messages, as a tester met them

Date: 2027-01-10. Commit: 648b705. Status: current.

A model that tested the gateway and the client, and had written neither, read [the charging of senders](charging-the-sender.md) and the changes beside it.

## Found

- **One false return could spend a whole allowance.** Each stream, webhook or statement that waited for the same verdict charged the sender again. With 32 readers, one false return cost all 16,
  and the sender's true returns were then unchecked. The client now remembers each sender's last charges. Test: `TestAFalseReturnIsChargedOnceHoweverManyReadIt`.
- **The commands dropped the mark.** `statement`, its CSV and `events` showed an unchecked return as a plain payment, though it may be true. Before, that took a pruned payment. The text now says so,
  and the CSV has one more column, at the end. A mark inside `returns` would have kept the columns, but a program could take it for a true return, and a liar could break an importer at will.
  Test: `TestAStatementMarksAReturnThatWasNotChecked`.
- The changelog named the change, and not what a consumer must do.

A false return is charged when it is checked, and not when it was sent. So after a restart, a statement that holds 16 old ones spends their sender's allowance again. That is marked, and was left.

## Held

- 48,054 changed sample messages, and 16,531 damaged memos, gave the same keys, memos, faults, deliveries and statements as before the trees were shrunk. So they did against 537f0ad, but for the wording of one fault.
- 2,400 memos under 300 pairs of keys had the same bytes and tags as before.
- The exported names of `client`, `diskindex`, `ledger`, `keys`, `proof` and `canon` lack only four of 537f0ad's, which the changelog lists.
- 600 payments that 537f0ad had settled or let lapse kept their statuses when they were sent again to this release, and none was paid twice.
- 5,000 callers connected at once, over 11 s after a start, with a payment each. Those beyond the share got 429, and none was cut off. Meanwhile the same token answered 200 payments in 0.25 s.
  The gateway and a validator were then killed. Each payment was delivered once, in order, and paid once, and all 5,300 copies got their first statuses.
- `bench --via iso20022` on `--preset instant` sent 25,000 payments while two of four validators and a gateway were paused, and one validator was killed. Its audit found no wrong answer.

## Not tried

False returns on real processes, TLS, floods without tokens, the preset's peak, and a network with both releases running at once.
