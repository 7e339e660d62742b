# A leader that stated a tiny share throttled every writer

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that played a faulty member found it, in a network of one committee. Transfers waited 20 to 40 s, and the liar was not replaced.

**Cause.** Writers obeyed the share in a booking, so no bundle failed and no alarm was raised.

**Fix.** No honest leader gives less than an equal part of 256 KiB to each processor, so writers believe no less. A leader that then refuses their bundles raises the alarm.

**Test.** `TestLeadersThatStateATinyShareDoNotThrottleAWriter`.

**Left.** With many processors that part is small, and a liar can still hold writers to it. Updates do not show a writer how full the batches are.
