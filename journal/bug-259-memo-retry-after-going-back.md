# Under c7b185c, the retry of a paid transfer with a memo is a conflict

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that followed leads, after going back from e0575b3.

**Cause.** Later releases log a memo encrypted. c7b185c compares the logged bytes with the request's text.

**Ways that fail.** c7b185c says `committed` only if the log has the text itself. Logging memos in the clear under protocol 3 would show validators what e0575b3 promises to hide. Refusing them would stop programs that send them today.

**Fix.** A block with such a memo marks a validator's folder, as one does that c7b185c cannot decode ([110](bug-110-going-back-after-a-failed-switch.md)). That program then exits and deletes nothing.
Its gateway connects only to its own validators, so it never sees such a log, even if it goes back alone.

**Test.** `TestAFolderIsMarkedBeforeABlockThatTheFirstProgramsWouldDelete`. In the finder's script, the real c7b185c now refuses the folder. Without the memo it still goes back, after a pacs.008 too.

**Cost.** A network cannot go back to c7b185c once any processor has sent an encrypted memo in JSON. A validator that has only ever run e0575b3 has no such mark.

**What remains.** The black-box scenario `upgrade`, with seed 93001, saw c7b185c's gateway give 400 for the retry of a committed transfer, since it knows no `raw_memo`. No fix has been tried.
