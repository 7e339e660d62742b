# Who may see and do what at a gateway

Date: 2027-01-05. Commit: 5e19dc7. Status: current.

A trial by a new user found that any gateway's token read every processor's balances and receipts, that a token could do
everything, that tokens lay in a file as they were, and that changing one needed a restart. It also found that a gateway with
the wrong key, or with one that had been rotated away, never said so. None of this was measured; the options were weighed.

## Tokens

| Option | Why not, or why |
|---|---|
| Signed tokens that carry their scopes | Revoking one needs a list anyway, and the signing key is one more secret |
| Calls that add and revoke tokens | The data folder is only a cache, and a processor has several gateways, so there is nowhere to keep the result |
| **A file of names, scopes and hashes** | It can be copied to standbys and kept under version control, since it holds no secret |

- **SHA-256, and no slow hash.** `tidewater token add` makes 130 random bits, which no hash helps to guess, and every request
  pays for the hash. A line that is a bare token is refused, so a weak one cannot creep in by habit.
- **The file is read twice a second**, in place of a signal. A gateway ignores hangups so as to outlive its shell, and a
  revocation that waits for someone to remember a signal is no revocation. A file that cannot be read changes nothing, and is
  logged: locking out every caller for a slip in an editor seemed the greater harm.
- **A stream checks its token again before each write.** Otherwise a stolen token, once connected, would read for ever.
- **No scope implies another.** A checkout that can pay has no need to read statements.

The test takes its list of calls from the OpenAPI document, so a new call is covered without anyone remembering it.

## What this does not hide

Validators and auditors read everything, and validators give any receipt to any processor's long-term key. A receipt also
discloses its neighbours in the bundle. The 403s protect processors from the holders of each other's *tokens*, and no more.

`audit` claimed to work with a processor's key, and waited a minute to be refused. We changed the claim and not the rule.

## A wrong key

The log cannot tell a gateway that its key is wrong, because validators cut the key off before it hears of the rotation.
Comparing with genesis would miss every key that has been rotated. So the first bytes that a validator sends on a connection now say
whose key it has been shown, and the client counts refusals. That is only validators' word, so it stops nothing for good: after two
seconds in which some refuse and none accepts, the gateway answers `wrong_key` and logs why, and it goes on dialling.

## Keys as they were spelt

`007` came back as `7`, and a decimal above 2^64 as a UUID, which broke callers that match answers by text. We first made `key` repeat
the request's spelling, and changed the independent check to require that. It was a mistake: it broke the published rule that a
key is printed as a decimal below 2^64 and as a UUID otherwise, and a result no longer matched its own event or receipt, since the
log keeps 128 bits and no spelling. The check had been right, and having to change it should have warned us.

`key` is canonical again, and the check requires it again. A result adds `key_as_given` only when the request's spelling differs,
so a caller that writes keys the canonical way gets no extra bytes.

## The OpenAPI document

The proof's schema is reflected from the Go types, so it follows the log's format by itself. A receipt's outer fields are written by
hand, and a test validates the published receipts against them. It failed the first time that the format changed, as it should.
