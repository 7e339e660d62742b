# 652: a deleted anchor stays away for up to an hour

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that emptied a running gateway's folder. Its other files came back, and `roster.json` did not.

**How it showed.** An anchor that was deleted came back only at the next start, or when the trust had moved on, which takes up to an hour.

**Cause.** The file is written at a start, and when the trust has moved on from what was last saved.

**Tried,** in code that was not kept: every program looked for its anchor once in 10 s, and wrote one that was gone.
A model that tested this found that it undid a step of recovery. An operator moved the anchors of a restored fleet aside, and restarted it 25 s later. All four had come back with the lost amendment, and the log stayed stopped.

**Undone.** A program cannot tell that step from a loss, and the loss does less harm: a gateway keeps its anchor in `--roster-file` too, just so that it outlives the folder.

**Fix.** That harm arose only while the log stood still. So a program now writes the file again only once it has seen a seal that is later than the one it had when it missed the file.

**Test.** `TestAnAnchorThatIsDeletedIsWrittenAgain` was expected to fail. It now has the log move, and also requires that the file stays away in a stall.

**Cost.** Not measured.
