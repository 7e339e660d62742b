# A payee's memo key had paid transfers refused

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that played a faulty member found it. The payee rotated to a memo key of small order. Every retry of a paid request with a memo for it then got 400.

**Cause.** The client encrypted before it looked the keys up, and refused if that failed.

**Fix.** A memo for an unsound key is encrypted for its sender alone, as those of ISO 20022 are. Only a payee that has never had a key is refused, and only once
the log has been asked (`client/objections.go`).

**Test.** `TestNoAnswerContradictsAnother`.

**Cost.** A payee that logs an unsound key cannot read its memos. The log still takes such a key.
