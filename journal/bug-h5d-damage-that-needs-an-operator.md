# H5d: some damage to a disk needs an operator (open)

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it shows.** Promise O3 says that a damaged disk needs nothing. But a validator does not start with a `roster.json` that is cut short, or while a file that the start needs cannot be read.
An independent tester of the operator's tools found the first. An independent tester of the store's fixes saw both on real processes, the second with `EIO` in `network`, `validator` and the newest segment.
The errors and the guide [now say what to do](bug-t5-what-stops-a-start.md), but that only weakens the promise. A sector that stays unreadable is common damage, and the way out discards the whole folder, even an archive's.

**Cause.** A damaged `roster.json` does not say how late it was, and the file stays when it is no longer needed. A read that fails may succeed at the next start, and
[taking it for damage destroyed data](bug-d1e-a-failed-read-deleted-data.md) when all validators shared the fault. That fix made more reads stop a start. No start knows that the one before it failed too.

**Where refusing is right.** For `tentative`, and for a `roster.json` that is ahead of the log. Going on without either could let a log of retired keys in, and we know no safe fix.

**Ideas for the rest.** They are the second tester's. None has been built or tried.

- After several failed starts, keep the unreadable file as it is, and rejoin without trusting the journal, as after wrong bytes. Doing so at once would cost every journal in a shared fault that passes.
- Delete a `roster.json` once `roster_file` has overtaken it, as the guide lets an operator do. Rot in it could then stop no start.

**Tests.** `TestALastingReadErrorNeedsNoOperator` and `TestRotInAnOvertakenRosterNeedsNoOperator` are expected to fail.

**Cost.** Such a validator counts as down until its operator acts. The refusal itself deletes nothing.
