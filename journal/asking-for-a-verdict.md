# An unchecked return can be checked by whoever asks

Date: 2027-01-10. Commit: 38b4ce9. Status: current.

**Problem.** 537f0ad checked every return whose payment some validator kept. Since [senders have an allowance](charging-the-sender.md), a gateway with a horizon marks a liar's true returns of old payments as unchecked too.

**Why the stream cannot have that back.** Before the named block is read, a true return and a false one look the same. A sender can name as many blocks as it has cents, and may put its true return last.
Events come in the log's order, and each is shown once. So either every later event waits for all that reading, which is [bug 291](bugs/bug-291-false-returns-hold-up-events.md), or some are shown before their verdict.

| Way out | Why not |
|---|---|
| Hold back only that sender's events | A position would no longer be a cursor, and a statement's balances would not add up |
| Send the verdict later, as another event | It has no position, so a consumer that resumes would miss it |
| Keep a record of every payment | That is a gateway without a horizon, which checks all. One that began on an empty folder never saw them |
| Have validators check, or returns carry a proof | Validators keep no old payments. A proof does not show what has been returned already |

**Choice.** The wait goes to whoever wants the verdict. `GET /v1/returns/{position}` judges one event whatever its sender has spent, and holds up only that call. The verdict is cached, so streams and statements then show it too.
Fetching the event's message did that already. I first took that for enough, but a gateway with a horizon gives messages only with `--keep-undated`.

So every return can be checked, as in 537f0ad. A consumer must ask for those that are marked, which it did not have to.

**Test.** `TestATrueReturnBehindFalseOnesIsCheckedForWhoeverAsks`.
