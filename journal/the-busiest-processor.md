# Why the busiest processor heard nothing

Date: 2027-01-09. Commit: b5d2cc2. Status: current.

Its rests are superseded by [a later entry](a-queue-shows-by-its-flow.md).

**Problem.** On 960 validators at 500,000 a second, the processor that sends 42% had a p99 of 9.5 s, and the others about 3 s. With prototypes of a cheaper
data path it got no answer for 13 s, although the log took 490,000 a second.

All runs below are single runs of four validators on two cores and `bench` on a third, on a machine that was busy with other work.

## It was the receipts, and not the updates

**A wrong guess.** I read how updates are served and replaced for a cause, and found several that could do it: reading from disk at a third of a thread, sources that are
dropped before they deliver, a survey after 10 s. None did. A client that was paused for 4 s at 300,000 a second caught up in 10 s.

**What gave it away.** A writer books no slot more than 1.5 s beyond its last header, and holds a million entries at most. So a client whose entries are logged
for 20 s, with 4.6 million unanswered, has had its updates. The answers were stuck after it, where `bench --portable` collects their receipts.

The prototype had no shared form, and so copied every receipt (`Proved.Detached`). That takes about 30 µs with its sharing, where a cut takes 0.6. It reproduced on four validators: 13.7 s
without an answer with `--portable`, and a p99 of 230 ms without.

**The product had the same cliff.** One call of `ReceiptsAt` shared the memory of 64 MiB of blocks, which is about 450,000 transfers, and copied every further receipt.
A caller that asks for all that it is owed passes that after any pause of 2 s, and each call then leaves a longer backlog for the next.

| 256,000 a second from one processor, whose collector pauses once for 3 s | Longest gap | Unanswered |
|---|---|---|
| Before | 14.8 s | 3.2 million of 5.1 |
| Receipts are copied only if the copies are smaller than their block | 3.2 s, and the p99 was 127 ms again 6 s later | None |

The bound was there for a call that takes one receipt from each of many blocks, and it still holds for that. Asking in small pieces would have hidden the cliff from `bench` alone, so `bench` is unchanged.
A second cliff was next to it. A million pending entries take 140 MB, and only 128 MiB of blocks were kept, so a client that was answered all at once would have fetched its own receipts from validators again.
It now keeps 256 bytes for each entry that may be pending.

Part of the threefold wait is meant. The fleet carried 410,000 of 500,000, and leaders share their batches equally, so the deficit falls on whoever sends most.

## A client that is short of CPU

A current client checked every block's votes, at 1.2 ms a block, however far behind it was. It then blamed its sources for its own delay. A header names the votes for the one before, and its voters have checked those.
So a run now costs one check, and only votes that the next header does not name cost another. Every receipt is still complete.

| Sixty clients on one core, 20,000 a second | Committed a second | p99 | Sources dropped for lagging or silence |
|---|---|---|---|
| Before | 2,684 | No answer for most | 2,064 |
| After | 18,695, and all in the end | 1.3 s | None |

Checking all of a run's votes in one batch would share only the final exponentiation, so each block would still have cost about half.

## Two sources that fail together

With nine of thirty faulty, that is one client in eleven. The old rule added two strangers after twice the longest recent gap, and at least 400 ms. A source could switch it off by claiming a later height,
or stretch it by being a little later each time. The extra sources stayed for 4 s.

Lateness now counts from the last header's date plus the least lag that has been seen, so delays add up. The rescuers are drawn ahead and kept connected. They stay for two blocks.

| The longest wait in the writer's test world, where a round is 200 ms | Before | After |
|---|---|---|
| Both sources freeze | 505 ms | 405 |
| They say that they have the block | 1,190 | 410 |
| Each block is 25 ms later than the last | 775 | 355 |
| Copies of each update, when every seal takes 800 ms | 2.89 | 2.42 |

That world has no handshakes, so it does not show the three round trips that a spare saves.

- *Judging by the late block itself* failed. Creeping sources have a head start for that one, won each time, and cost 1 s. The next block is a fair race.
- *Following a leader that has just answered* needs no spare, but puts the largest streams on the validators that can least afford them.
- *A third source whenever bundles are slow* was a third stream for as long as an overload lasted. Trials in vain now come at half the rate each time.

**Left open.** Sources that keep sending some bytes of an update are taken for a narrow link, and cost 1 s or more.

## When every source is late

The first version of the rescue made a saturated machine worse. In the cost model, with four validators on one machine, twenty writers and 600,000 a second offered, each new source sent the whole backlog again,
and whatever a dropped source had already sent was thrown away. A test whose link carries one and a half copies of each update never recovered. It showed four causes, of which three were older than the rescue.

- Nothing noticed that all sources were late. A writer now *rests* on one source, for a time that doubles.
- Updates from a source that had been dropped for lateness were ignored. The next block is now taken from it.
- A source gives only its present schedule. A writer that was behind took that for withholding, and dropped all its sources every second.
- After a timeout the third source was dropped as a failed trial and added again, twenty times a second.

| That model, over 15 s | Before | After |
|---|---|---|
| Follows a second | 217 | 12 |
| Updates a second | 1,078 | 181 |

The load is still not carried there: that needs the writers to send less. With sixty writers that machine is full even at 2,000 a second. On the narrow link of the test, later waits are under 2 s. The first were 11 s with four validators and 50 s with thirty, since each second source between two rests sends the backlog again.
The price is that a resting writer notices a frozen source only after 2 s or more, and that a liar which is its one source can hold blocks back until the rest ends.

## A stall of 1.4 s

Each client then showed its seal to all 960, which is 57,600 handshakes just when the seal is slowest. Only a fleet that has restarted needs that, and from protocol 6 on its validators say so when
they are shown a seal. So a client shows 32 first, and all once any asks, or after 5 s.

**Tests.** `internal/protocol/writer/late_updates_test.go`, `TestAShortStallIsShownToAllOfALargeFleetOnlyIfOneHasRestarted`, `TestALongCallCopiesOnlyReceiptsThatAreFewForTheirBlock` and `TestTheReceiptsOfAllThatMayBePendingAreKept`.
