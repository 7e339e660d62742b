# H11: after 7.3 MB of amendments, no blackout ended

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** After 130 large amendments a fleet of four was restarted, and nobody resumed. The ledger takes 4,096. With 41 approvals each, about 2,500 small ones come to that size.
An independent review of storage found it.

**Cause.** Every `Status` held all amendments since genesis. It passed the limit on a frame, so peers dropped one another. `Holdings`, `Routes`, `Manifest` and `Receipt` had the same fault, a little later.

**Fix.** The mesh takes a history of over 32 KiB out of any of those messages. A connection begins with a word on what each side has. The sender writes what the other lacks, once, in pieces
of about 128 KiB, and then the message without its history. The receiver checks each amendment's approvals, which bounds what a liar can have it store, and makes the message whole again.

A limit on the sum of all amendments was tried first. It changes a rule of the ledger, and a network that reached it could never be amended again. Asking for pieces in the protocol
would have needed the same waiting in the validator, the restoration, the writer and the audit.

**Tests.** In `mesh`, `TestALongHistoryIsSentOnceAndOnlyWhereItIsLacking`, `TestEveryAnswerReachesAClientWhateverItsHistory` and `TestFalsePiecesEndTheConnection`. On real processes,
`TestManyAmendmentsStopNoRestartClientOrAudit` logs 150 large amendments, and then has a blackout, a new client with a receipt, a lost disk and an audit.

**Cost.** Three new kinds of message, which a network needs once its amendments pass 32 KiB. A party that lacks amendments checks them twice, and holds a second copy. Receipts still hold the whole history, and
the console takes none of over 4 MiB. The largest history that the ledger allows, of about 400 MB, has not been tried.

**Tried by another.** The case on real processes passed twice on two cores, and the tests in `mesh` pass under the race detector on a starved core and fail without the fix. Twin histories, a greeting that
is out of date and nested abridgements were followed by reading, and broke nothing. A long history now costs a liar a few bytes to name, which made [a fault of W13's fix](bug-w8-retired-keys-and-validators.md) cheap to use. That is mended.
