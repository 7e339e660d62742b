# 1491: a gateway that is learning takes over 2 s to say what it cannot do (open)

Date: 2027-01-10. Commit: be49c5a3. Status: current.

**Found by** the model that [built the monitor](../saying-what-it-cannot-do.md), which left it so. One that [compared the manual's pages](../nineteen-contradictions.md) found that it had no test, and that the guarantees have no such exception.

**How it shows.** In simulated time, a gateway starts on an empty folder, and is sent a transfer. If it is cut off, the answer is `pending` after 4.0 s. If its disk has stalled, that takes 6.0 s, since it notices only once it has learnt the log. Its `/readyz` fails throughout.

**Cause.** `client.Monitor` gives a learner four times the patience, since it has yet to make its connections. It does not judge a learner's loop at all, which can be busy for seconds.

**Two attempts.** The first gave a learner the usual patience, and judged its loop. The second, in [a patch](../a-learners-patience.patch), gives it the usual patience only if the validators have always answered within 0.4 s and its loop is not busy.
These are one transfer's answers in simulated time, from one run each. Bold marks a sound gateway that turns its caller away.

| The learner | As it is | First attempt | Second |
|---|---|---|---|
| Is cut off from its start | `pending`, 4.0 s | `pending`, 1.6 s | `pending`, 4.0 s |
| Is cut off once it has connected | `pending`, 6.1 s | `pending`, 1.5 s | `pending`, 1.5 s |
| Has a stalled disk | `pending`, 6.0 s | `pending`, 1.6 s | `pending`, 6.0 s |
| Has a link with a delay of 0.5 s | Paid, 2.7 s | Paid, 2.7 s | Paid, 2.7 s |
| Has one of 0.8 s | Paid, 7.8 s | **`pending`, 1.6 s** | Paid, 7.8 s |
| Has one that goes from 40 ms to 1.2 s | Paid, 10.2 s | **`pending`, 1.5 s** | **`pending`, 1.5 s** |
| Has a disk that takes 2 s for one write | Paid, 2.1 s | **`pending`, 1.6 s** | Paid, 2.1 s |

Why the second row takes 6.1 s, and not 4, was not traced.

**Why it is open.** Both attempts turn away [payments that a learner can make](../../docs/operate/gateway.md#paying-while-a-gateway-learns), and the second mends neither case of the test.
Within 2 s, a write that has yet to end looks just like one that never will, and so does a handshake. A gateway that has learnt the log pays that price already. So each attempt trades one fault for another.

**Test.** Both cases of `TestAGatewayThatIsLearningSaysWithinTwoSecondsWhatItCannotDo` are expected to fail.

**Cost.** None, since nothing has changed.
