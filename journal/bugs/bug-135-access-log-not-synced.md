# 135: the access log was not synced

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that read the guide.

**How it showed.** A loss of power could cost the line of a payment.

**Cause.** Lines were only written.

**Fix.** Each write to a file is synced, and submissions wait for that together.

**Test.** `TestASubmissionWaitsForItsSync`.

**Cost.** A submission waits for up to two syncs. That was not measured.
