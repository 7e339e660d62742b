# L8: slow liars kept a wiped archive from its history

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Among 960 simulated peers, one honest archive and nine liars had the old blocks. The liars sent true ones, ever more slowly.
After 12 hours a wiped archive still lacked 347 of 404 blocks.
An independent review of storage found it.

**Cause.** Patience was eight times the median answer, which the liars set. A task that had been refused once went only to a source that had served.
New sources were tried only with fresh tasks, so the liars' pace was also the pace of the search.

**Fix.** Patience is at most 40 seal timeouts, and still doubles while nothing comes at all. In each seal timeout, backfill also asks the peer that it has
left alone for longest, beside its window. No task waits for that answer, and at most four are under way. Searching only while answers are slow would let a liar answer just fast enough,
so it always searches.

**Test.** `TestAWipedArchiveGetsItsHistoryBackDespiteCrawlers`, with three kinds of crawler. The archive is complete after about 90 simulated seconds.
It was not run on real processes, since it takes hundreds of peers to hide an archive.

**Cost.** Up to four more requests a second while old blocks are fetched, within the same pace. A validator that backfills therefore dials more peers.
A silent peer holds one of the four places for up to 10 s, so liars can still slow the search, though not stop it.

**Tried by another.** The test fails without the scouts. On real processes two wiped archives of three got their history back under load, among peers that had pruned it, but none of those crawled. Nothing broke.
