# 127: the cache of shards kept its memory

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested under stress showed this cause of a known growth. A minute after one audit of coded history, the validator still held the shards and the decoded runs.

**Cause.** The cache counted entries, although a large block makes each large, and nothing ever left it but by being pushed out.

**Fix.** It counts bytes, and is emptied after 20 to 40 s without use.

**Tests.** `TestALibraryKeepsFewBytesAndNoneForLong`.

**Cost.** A reader that pauses for that long has its shards gathered again.

**The soak.** Twenty minutes still failed on the live heap of the gateway without a horizon, from 24.2 to 27.8 MiB. Heap profiles of each minute showed these gains:

| What | Gain | Verdict |
|---|---|---|
| Verdicts on returns | 1.3 MiB, on the way to a million entries | Those that the history gives again are now forgotten. `TestOnlyVerdictsThatWereHardToReachAreKeptForLong` shows that |
| Filters of keys | 0.6 MiB | Two bytes for each key, up to the documented 1 GiB |
| Buffers and recent blocks | The rest, within the profiles' noise | They seem to stay as large as the longest pause has made them |

The open files that it had counted were its own load's idle connections after a pause.

**Left.** With that fix and the same faults, the verdicts no longer showed, and that heap went from 22.5 to 26.2 MiB, where 25.8 would pass. Nothing else grew. Both runs shared their cores with other tests.
That one series of `TestNothingGrowsUnderLoadAndFaults` was then listed as an expected failure.

**An hour at 92c435c** [failed on that heap](../runs-before-protocol-7s-release.md#an-hour-under-faults), which gained a little more than the test excuses. No profile was taken, so we do not know that filters and buffers are all of it.

**Buffers are now let go** every 10 s, in the client and its writer. `TestTrimmingGivesBackWhatABurstHasLeft` and `TestTrimmingAtAnyMomentLosesNothing` show that. Twenty minutes with that hour's seed then passed, from 23.7 to 26.6 MiB, where 27.1 would fail.
Profiles of each minute showed two things that still gained: the filters, by 0.1 MiB a minute, and the pool of sockets' buffers, from 7 to 15 of 256 KiB, for a reason that was not found. No hour was run, so that series may still fail.

**The filters [now follow the rate](../filters-by-demand.md),** and not the number of keys. `TestMemoryFollowsTheRateAndNotTheKeys` fails without that. The hour with the same seed then passed: that heap went from 25.9 to 27.2 MiB, where 29.5 would fail,
and the heap of a gateway with a horizon gained as much. The soak now excuses nothing.

Profiles of that hour showed 1.5 MiB of verdicts that had been reached ahead, on the way to 65,536 of them. They are now kept for about a minute: `TestATrickleOfReturnsKeepsFewVerdictsAhead`.

**An archive's heap.** A run of 22 minutes at 5057ecda failed on the live heap of a validator that keeps every block. It went from 17.1 to 19.9 MiB, where 19.8 would pass. Both gateways passed.
Other tests shared its cores, and no profile was taken. In the hour, that heap had gone from 18.4 to 20.5 MiB, so it gained in both.

Profiles of each half minute, in eleven minutes with the hour's seed, then showed these gains in that heap:

| What | Gain | Verdict |
|---|---|---|
| Sockets' buffers | 2 MiB | Connections that had ended kept them: [1470](bug-1470-ended-connections-were-kept.md). That was also the gateway's unexplained pool |
| The buffer of bulk frames | 2.4 MiB, in one step | [1471](bug-1471-small-frames-kept-a-large-buffer.md) |
| Segments' indexes | 1.7 MiB an hour, on archives only | [1472](bug-1472-unused-indexes-stayed-in-memory.md) |
| [Tables for frequent keys](../tables-for-frequent-keys.md) | 2.7 MiB after the second minute | Each of the network's thirteen keys earns a wide one in time. Unchanged |

With those three fixes, 45 minutes with the same seed passed, on two cores: 113 faults and 5.4 million entries. The archive's heap went from 13.8 to 14.8 MiB, where 16.2 would fail, and the gateways' were 4 MiB lower than in the hour.
Its profiles showed the tables level from the tenth minute on. What it still gained was mostly the buffers for a page of profiles, which grow until a page is full.
