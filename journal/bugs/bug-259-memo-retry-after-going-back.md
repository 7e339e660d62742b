# Under c7b185c, the retry of a paid transfer with a memo is a conflict

Date: 2027-01-09. Commit: 2e56cfb. Status: superseded by [old protocols only replay](../old-protocols-only-replay.md).

**Found by** a model that followed leads, after going back from e0575b3.

**Cause.** Later releases log a memo encrypted. c7b185c compares the logged bytes with the request's text.

**Ways that fail.** c7b185c says `committed` only if the log has the text itself. Logging memos in the clear under protocol 3 would show validators what e0575b3 promises to hide. Refusing them would stop programs that send them today.

**Fix.** A block with such a memo marks a validator's folder, as one does that c7b185c cannot decode ([110](bug-110-going-back-after-a-failed-switch.md)). That program then exits and deletes nothing.
Its gateway connects only to its own validators, so it never sees such a log, even if it goes back alone.

**Test.** `TestAFolderIsMarkedBeforeABlockThatTheFirstProgramsWouldDelete`. In the finder's script, the real c7b185c now refuses the folder. Without the memo it still goes back, after a pacs.008 too.

**Cost.** A network cannot go back to c7b185c once any processor has sent an encrypted memo in JSON. A validator that has only ever run e0575b3 has no such mark.

**What remains.** After going back, c7b185c gives 400 `unknown_field` for the retry of a committed transfer that has `raw_memo`. The black-box scenario `upgrade` saw that, with seed 93001.
A raw memo is logged with the same bytes as one of c7b185c's own, so validators cannot mark their folders for it. `TestAFolderIsMarkedBeforeARawMemo` is expected to fail.

**Tried,** in code that was not kept: under protocol 3, a gateway adds a claim to such a request, and validators mark their folders for that.

| With the real c7b185c | The retry as it was | Without the field |
|---|---|---|
| Now | 400, which names the field | `committed`, at its first position |
| In that attempt | No answer, since no validator starts | No answer |

It was not kept. Unlike a conflict, the 400 says only that this request submitted nothing, and the guide's advice to put it right gives the first answer. The branch gives no retry a better answer,
and takes the way back from a network whose processors use the one kind of memo that c7b185c reads.
