# L7: full batches gave a censor 16 times as long

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** By the documents, and then in a test: a leader whose batches the same few processors filled could leave out an overdue bundle for 48 turns, and not 3.
Who found it was not recorded.

**Cause.** A full batch with no processor in it twice counted as a sixteenth of a turn, since an honest leader may need that many to get round sixty processors. Nobody checked that it was getting round.

**Fix.** A full batch excuses the leader only if none of its processors has gone ahead of that bundle already. An honest leader serves them in turn, so it is excused as before. A censor
gains one turn for each batch that it can fill with processors that have had none, which is what an honest leader would take.

**Test.** `TestAFullBatchExcusesALeaderOnlyOnceForEachProcessor`.

**Cost.** An honest leader whose full batch with that bundle is fenced begins its round again, and is then not excused.

**Tried by another.** The test fails without the fix. By reading, an honest leader takes no more bookings than fit, and begins its next batch with the bundle that did not. So a
processor that shows its bundle only to the members cannot use the new rule to frame it. Nothing broke.
