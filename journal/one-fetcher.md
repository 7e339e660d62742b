# One fetcher, whose callers only ask and judge

Date: 2027-01-09. Commit: e9bd6a05. Status: current.

**Problem.** Six pieces of code fetched from sources that may lie, each with its own timeouts and its own way of being fooled. The best of them was tied to the replica.
It ranked a source by the time of an answer, so one that was quick to give one block of eight came first. Its window counted requests, whether they brought 4 KiB or 4 MiB.

**Choice.** That fetcher is now `internal/protocol/fetch`. A task makes a request, and says how many bytes of the answer it has verified. A short answer counts for the time that the longest
of the last fifteen would have taken. The window is also 4 MiB, by the task's guess of its size. A task can name its sources, as one for a shard must.
Checkpoints, profiles, old blocks, hashes and polls use it.

| Option | Verdict |
|---|---|
| Rank by bytes for each second, over all of a source's answers | Not built: a liar could serve well at first, and live on that |
| One ranking for all of a validator's fetchers | Not built: an archive is the best source of old blocks and no better than others for chunks |
| Move `blocksync` too | Done later only for [reading ahead](returning-regions.md). It asks for a height that may not exist yet, an empty answer is news to it, and it chooses among neighbours by what they say of themselves |
| Move `spread` too | No: it has tens of milliseconds, and one that lacks a batch does not answer |

`TestAThirdOfTheSourcesCostLittleWhateverTheyDo` gives a third of the sources four kinds of fault. Each may cost a fifth of the time.
