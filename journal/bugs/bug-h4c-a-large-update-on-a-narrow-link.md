# H4c: a large update on a gateway's narrow link (open)

Date: 2027-01-06. Commit: 1704130. Status: superseded by [bug-120-a-burst-on-a-narrow-link](bug-120-a-burst-on-a-narrow-link.md).

**How it shows.** An independent tester found it while attacking [H4b](bug-h4b-overload-on-a-shared-core.md). A gateway on 2 Mbit/s was paid 16,000 times at once, which is 1.4 MB from each source.
It answered no transfer for 60 to over 200 s, and received up to 50 MB. 1704130 is no better. Nothing was lost, and the gateway said that it was behind.

**Cause.** A writer cannot see that an update is on its way. It drops sources that seem silent, and each new `Follow` queues another copy. A trace showed about 20 copies of one block sent in a minute.
H4b's longer patience needs two sources to say that they have the block, and here those words wait behind the copies.

**What was tried and failed.** The patience kept doubling once any two sources had said so, the wait for a source's first word grew with it, and validators sent no update for a stream that had been ended.
The gateway then took 112 s, 140 s and over 150 s. Sources are also dropped for lagging, by trials, and when the fleet is surveyed again after 10 s. That survey guards against retired keys, so it cannot wait.
A fix needs the connection to tell the writer that bytes are arriving, with a bound on what a liar gains by sending them slowly.

**Test.** The part "in 30 s" of `TestLargeUpdatesComeThroughANarrowLink` is expected to fail.
