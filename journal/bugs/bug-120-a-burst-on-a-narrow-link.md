# 120: after a burst, a gateway on a narrow link answered nothing for minutes

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**How it showed.** An independent tester found it: see [H4c](bug-h4c-a-large-update-on-a-narrow-link.md), which also has what was tried before.

**Cause.** A writer dropped sources whose update was arriving, and each new source queued another copy. Its other fetches did the same, and an update for old receipts was given up after 5 s.

**Fix.** The rule of [266](bug-266-answers-that-were-arriving.md). At a timeout the writer keeps the source that is bringing the block, forgoes the others' streams, and tries one more.
A new survey still holds blocks back, but does not reopen that source's stream. An update for old receipts is fetched for up to two minutes, while its caller goes on.
In the script the next transfer took 14 s, where the burst needs 8 s of the link.

**Tests.** `TestLargeUpdatesComeThroughANarrowLink`, `TestSourcesThatTrickleAnUpdateAreReplaced` and `TestALargeAnswerComesThroughANarrowLink` fail without the fix.
The first has its old sizes and limit, on a link that now shows its bytes.

**Cost.** Beside a liar that keeps sending, one new source is tried at each timeout, and not three. A broken connection to a leader loses the bundles on it, which are sent again.
