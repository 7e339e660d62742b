# The whole instant payment, and money that goes where the message says

Date: 2027-01-05. Commit: 955df22. Status: current.

Payments were tried from outside with 207 public ISO 20022 messages. None was taken as it was, and there was no payee's side. Worse, 500 JPY arrived
as 5.00 EUR, a return paid the wrong party, one payment was returned three times, one got `ACSC` and was not paid, and one was paid twice.
[The guide](../docs/integrate/iso20022.md) says how it works now. These are the choices.

## Where the key for names comes from

A processor's long-term key may be in an HSM, which signs and does nothing else, and it can be rotated or replaced.

| Option | Trouble |
|---|---|
| Convert the Ed25519 key to X25519 | It needs the secret's bytes |
| Announce a key in an entry | A client sees only its own tip, so it needs a new kind of proof. Nobody could be paid until their gateway had run, and a standby would have to write |
| Agree on a key with each counterparty | A round trip before the first payment, and state that is not in the log |
| **A key in the roster, derived from a signature** | A rotation cannot change it, so the next key file inherits it. Only an amendment replaces it |

A memo is encrypted under the secret that the two parties' keys share, and not to the payee alone as HPKE's base mode would do it. The payer must
read its own memo again, for its statements, for returns and for retries, and has no other store. That also keeps a third processor from passing a
copied memo off as its own. There is no forward secrecy.

A memo carries a listed part of the transaction, and not its XML. That is smaller, and the same list checks it on arrival, so a lying payer cannot make the
payee's gateway write a message that the bank's parser would choke on. Accounts and the amount are always written from the entry.

## One payment has two names

A payment must be unique by its UETR and by its `TxId`, and an entry has one key.

| Option | Trouble |
|---|---|
| An index of `TxId`s at the gateway | Two gateways race, and a rejected payment is in no history |
| Log a marker first | A second trip through the log for nearly every payment |
| A second key in the entry | Every index and the audit would have to learn of it |
| **A `claim`, chained before the hold** | 19 bytes and a position. The writer already submits a chain only if all its keys are free |

A payment that is sent again can differ in its bytes, by the memo's nonce and by a time limit that is counted from arrival. So the memo has a digest of the
transaction, and a conflict of keys is settled by comparing that. A digest in the clear would let validators test guesses at names.

## Adding up returns

[The earlier entry](payments-api.md) left this out, since an index at one gateway would not bind another. Claims solve that too. The returns of a payment take numbered
turns, whose keys follow from its position. A return is chained to the claim of the first turn, and if that is taken, the writer's answer says by whom and
with what outcome. So the first return costs no lookup, and nothing is reserved that a crash could leave behind. Validators could not do this without keeping every payment.

The price is that a gateway with a horizon cannot return a payment that is older, and that a return cannot be a hold.

## Two payers with one UETR

The UETR is the hold's key, so any processor that runs a validator can read it, and log a hold of one cent to the same payee under it.

| Option | What the liar gains |
|---|---|
| The answer goes to the first or the latest hold | The payee credits a customer for a payment that it has not accepted |
| An answer to an ambiguous UETR is rejected | It can make any payment lapse |
| **Only the first hold keeps the UETR; others are delivered under one made from their position** | The payee sees another UETR than the payer, and no more |

That needs a search of the whole history for each delivery. It uses the index of statements, under numbers that no account has. It is not measured on a long history, and will be
the first thing to slow down there.

## Smaller choices

- **A proof of a balance needs `pay` as well as `read`.** Allowing it at the writer alone was not enough: a deposed writer with a proof in hand takes the generation back.
- **Every refusal of a return has the same words,** so that a token which cannot read learns nothing from them.
- **IBANs begin with `XT`.** Reading the last digits of any IBAN as an account would pay a stranger whenever a real one happened to fit.
- **A camt.053 shows booked money,** so it needs a running sum of each account's holds, which is one more list in that index.

## What we got wrong

- Adding the currency to genesis changed its hash, which seeded every draw. Nine transcripts and four tests failed, and every seed of the simulator became another run.
  The draws now start from a hash of a fixed list of fields.
- The first version of memos passed the independent check's own tests, and broke its real runs, which could not parse the new field.
- The schemas of the versions that are written (pacs.008.001.08, pacs.004.001.09 and pacs.002.001.10) were not to be had. The test validates each message against the next version's.
