# 1021: while another processor was suspended, a Go feed began again at genesis

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the clients.

**How it showed.** A service stored its feed's cursor as JSON. While processor 6 was suspended, each restart fed it the whole log again, and it credited every payment again.

**Cause.** The set of suspended processors is a string of raw bits, and JSON changes a byte of 0x80 or more. The client then took the cursor for a wrong one, and went back to genesis without an error.

**Fix.** A feed never goes back behind its caller's cursor. If the header and both running hashes are the log's, the caller has had just the news up to there, so the feed goes on. That covers cursors that are stored already.
Any other cursor that does not fit stops the client with `ErrInvalid`. One that a misled seek gave is taken back to the caller's. A set that is not empty is now a list of IDs in JSON, and a string is still read.

**What else was considered.** A text form for the set. An earlier release would read that as bits, and begin again in silence. A list gives it an error.

**Tests.** `TestAFeedNeverGoesBackBehindItsCursor` and `TestACursorSurvivesJSON` draw their cases from seeds, and fail without the fix.

**Changed test.** The first replaces TestAFeedWithAnotherProcessorsCursorStartsAgain, which required the repeat. It has that cursor too, and requires an error and no news.

**Cost.** A program of 5151f1b8 cannot read a cursor that this one has stored as JSON during a suspension.
