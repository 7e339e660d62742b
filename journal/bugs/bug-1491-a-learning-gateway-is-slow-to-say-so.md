# 1491: a gateway that is learning takes over 2 s to say what it cannot do (open)

Date: 2027-01-10. Commit: be49c5a3. Status: current.

**Found by** the model that [built the monitor](../saying-what-it-cannot-do.md), which left it so. One that [compared the manual's pages](../nineteen-contradictions.md) found that it had no test, and that the guarantees have no such exception.

**How it shows.** In simulated time, a gateway starts on an empty folder, and is sent a transfer. If it is cut off, the answer is `pending` after 4.0 s. If its disk has stalled, that takes 6.0 s, since it notices only once it has learnt the log. Its `/readyz` fails throughout.

**Cause.** `client.Monitor` gives a learner four times the patience, since it has yet to make its connections. It does not judge a learner's loop at all, which can be busy for seconds.

**Why it is open.** No fix was tried. With the usual patience, a learner on a slow link or a busy machine could be taken for one that cannot work, and would turn away the [fresh keys that it can pay](../../docs/operate/gateway.md#paying-while-a-gateway-learns).
A fix needs signs of life that wait neither for the learner's loop nor behind its blocks.

**Test.** Both cases of `TestAGatewayThatIsLearningSaysWithinTwoSecondsWhatItCannotDo` are expected to fail.

**Cost.** None, since nothing has changed.
