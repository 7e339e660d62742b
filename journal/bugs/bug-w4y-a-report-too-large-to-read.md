# W4y: `send` could not read a report of over 1 MiB

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** An independent tester of the clients suspected it from the code. It was shown by a test, and not on real processes. `tidewater send` printed the report, and then failed with "the report cannot be read; send the same again", however often it was sent.

**Cause.** The report was read within the bounds of a message. But each of its 1,000 statuses can repeat a payee's reasons.

**Fix.** It may be 32 times as large.

**Test.** `TestAReportThatIsLargerThanAnyMessageIsRead`.

**Cost.** None.

**Tried by another.** On real processes, a payee refused 1,000 payments with 16 lines of reasons each, which made a report of 9 MB. The `send` of 0b86ed1 said that it could not be read, to both payer and payee.
That of c260bde named each of the payer's 1,000 as rejected and exited with 1, and exited with 0 for the payee's repeated refusals. No report near the new bound was tried.
