# A leader that stated a tiny share throttled every writer

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that played a faulty member found it, in a network of one committee. Transfers waited 20 to 40 s, and the liar was not replaced.

**Cause.** Writers obeyed the share in a booking, so no bundle failed and no alarm was raised.

**Fix.** No honest leader gives less than an equal part of 256 KiB to each processor, so writers believe no less. A leader that then refuses their bundles raises the alarm.

With many processors that part is small. So a writer also counts the others' entries under recent headers, and believes no less than those can have left.

**Tests.** `TestLeadersThatStateATinyShareDoNotThrottleAWriter`, and `TestATinyShareIsNotBelievedWhileOthersLogLittle`, which fails without the count.

**Left.** Headers show entries, and not bytes. While others log over a hundred in a block, a liar can still hold a writer to the equal part. To believe more would have writers overbook honest leaders that are full.
