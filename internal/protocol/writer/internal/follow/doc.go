// Package follow is how a Writer learns the log from validators that it does not trust.
//
// Sources bring each sealed block from two validators and verify it; a rescue calls spares if they are late. Head holds the last verified header. Nonces
// prove that it has passed a moment, and Present says how far behind it may be. Peers say who serves well, a Fetcher
// puts questions to them, and a Seek finds where a Writer with a horizon may start. A Search and a Trace go back
// through blocks whose seals prove nothing any more, and a Survey asks at the start whether there are such. A Review
// goes back for keys that have been forgotten.
//
// Its invariants are these, and the first is checked as it runs:
//
//   - Between two Restarts the head moves one block at a time, each linked by hash to the one before.
//   - Every block that the head takes is sealed, or is linked to a later one that is, by the roster that the log names.
//     A seal counts only if none of its keys is known to have been retired.
//   - The head is Current only from a block that holds a nonce made since the last Restart.
//   - What a validator says unproved decides only whom to ask and when, and never what is believed.
package follow
