# A leader that stated a tiny share throttled every writer

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that played a faulty member found it, in a network of one committee. Transfers waited 20 to 40 s, and the liar was not replaced.

**Cause.** Writers obeyed the share in a booking, so no bundle failed and no alarm was raised.

**Fix.** No honest leader gives less than an equal part of 256 KiB to each processor, so writers believe no less. A leader that then refuses their bundles raises the alarm.

With many processors that part is small. So a writer also counts the others' entries under recent headers, and believes no less than those can have left.

**Tests.** `TestLeadersThatStateATinyShareDoNotThrottleAWriter`, and `TestATinyShareIsNotBelievedWhileOthersLogLittle`, which fails without the count.

**Beside busy processors.** Headers show entries, and not bytes, so that count proves nothing while others log over a hundred in a block. Members see the bytes.
A writer that a leader has throttled for half a window asks them with an empty `Submit`, and believes the room that more than f of them state (`send/inquiry.go`, `mempool/usage.go`). An older validator ignores the question.
`TestATinyShareIsNotBelievedAgainstItsCommitteesWord` and `TestAMemberSaysHowMuchRoomOthersHaveLeft` show the two sides.

**Cost.** A throttled writer asks one committee in each window.

**Left.** A leader that then refuses the bundles is [121](bug-121-a-leader-that-takes-no-bookings.md).
