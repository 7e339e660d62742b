# S5b: a key in the log confirms a guess of a TxId (open)

Date: 2027-01-05. Commit: f94e435. Status: current.

**How it shows.** By reading, and then in a test. The guide says that only the two processors can read a `TxId` or a `RtrId`. But a key or a claim in the log is a hash of it, so a validator or an auditor that tries
numbers in turn finds it. Nothing else of the memo can be guessed that way, and no money is at risk.
Who found it was not recorded.

**Cause.** The key must be the same whenever the message is sent again, or it would pay twice ([W4p](bug-w4p-pending-after-a-lost-key.md) has the same difficulty).

**Why it is open.** No fix was built. Hashing with the memo key would hide it, but an amendment replaces that key when it is lost or stolen, and every earlier message would then pay again. A secret that a processor can
never lose or replace would be a new kind of key, and a worse risk than this one.

**Test.** `TestALoggedKeyConfirmsNoGuessOfATxId` is expected to fail.
