# Journal

One file for each key decision: the problem, the options and their numbers, the choice, and what went wrong.
Figures are as they were measured at the time; the latest are in [results/](../results/README.md).

| Subject | Entries |
|---|---|
| Speed | [Waves](waves.md) · [What a failure costs](faults.md) · [The wait, step by step](the-wait.md) · [Overload](overload.md) · [Shards](shards.md) · [Bursts](bursts.md) · [A busy writer and a stuck committee](busy-writer.md) · [Wake-ups](wake-ups.md) · [Who checks certificates](checking-certificates.md) · [The baseline](baseline.md) · [Fences or waiting](fences.md) · [Scaling](scaling.md) · [Unit costs, and BLS or Ed25519](unit-costs.md) · [Cheaper transfers](cheaper-transfers.md) · [Cheaper signature checks](cheaper-signatures.md) · [Against CometBFT](against-cometbft.md) · [Measuring honestly](measuring.md) · [The cost model](cost-model.md) |
| Protocol | [Who leads the seal](seal-succession.md) · [Rows and columns](the-grid.md) · [Rejoining](rejoining.md) · [Checkpoints](fuzzy-checkpoints.md) · [The draw and the dead](spreading-the-dead.md) · [Founding and amending](founding-and-amending.md) · [Deadlines, holds and chains](payments.md) · [Quotas](quotas.md) |
| Validator | [Splitting the validator](splitting-the-validator.md) · [Connections](connections.md) · [The loop](the-loop.md) · [The disk](disk.md) · [Catching up](catching-up.md) · [Quick starts](quick-starts.md) · [Votes first](votes-first.md) · [Quotas on requests](request-quotas.md) |
| Users | [Following the log](client-following.md) · [Reads that cannot be forged](verified-reads.md) · [Splitting the writer](splitting-the-writer.md) · [The index of keys](key-index.md) · [A folder proved against the log](proved-caches.md) · [Forgetting keys](forgetting-keys.md) · [A light library](light-library.md) · [The gateway](gateway.md) · [What it adds to the wait](gateway-wait.md) · [Least privilege](least-privilege.md) · [Payments at the gateway](payments-api.md) · [The TypeScript package](typescript.md) · [The audit](audit.md) · [The console](console.md) · [Releases](releases.md) |
| Trust | [The simulator](simulator.md) · [Which heuristics earn their place](heuristics.md) · [The table of faults, simulated](fault-table.md) · [Models of the rules](models.md) · [Review of the protocol](protocol-review.md) · [Review of the entrances](entrance-review.md) · [Independent check](independent-check.md) · [Liars on real processes](liars-on-real-processes.md) · [Test networks](test-networks.md) |
