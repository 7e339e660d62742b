# A rotation replaces the memo key

Date: 2027-01-08. Commit: 3cac387. Status: current.

**Problem.** `rotate-key` carried the memo key over, since only the roster could name one. A stolen key file went on reading new memos.

**Options.** Every payer must learn the new key, and no validator may hide it.

| Where the key goes | Why not |
|---|---|
| The roster | It changes once an epoch, and every receipt carries its history |
| A credit to every processor | A gateway with a horizon never reads old blocks |
| A field of the header | Every receipt and verifier would change |
| A list in the state, with its digest in every tip | Chosen. A tip grows by 36 bytes after the network's first change |

A client that verifies a new digest fetches the list, at 38 bytes a change. Its feed and its memos wait for that, and other payments do not.
Amendments add to the same list, so their memo keys also count at once.

**A payer may be behind.** A fresh nonce before each memo would double its wait. So a client encrypts only while its last header is within 2.4 s of
the latest that the log's time can be, or after a nonce of its own. A rotation is answered only once the log is 2.4 s past it. A memo that is
submitted after that answer is therefore for the new key. This rests on validators' clocks as reads do.
A client under protocol 3 waits in the same way. At first it did not, and one that had slept through the switch and a rotation encrypted to the old key.

**Cost.** A rotation takes about 3 s longer. While the log is stalled, a gateway cannot encrypt, so it queues a new ISO 20022 message as it came, and takes it again later. At first it dropped the message, and answered `PDNG` up to 4 s late.
A memo that was submitted before the answer may be logged after it, under the old key.

**Test.** `TestAKeyFileReadsNoMemoAfterItsRotation` rotates twice on real processes, with the payer's gateway frozen each time, and tries every file on every memo.
