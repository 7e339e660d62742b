# Checkpoints that are not still pictures

Date: 2027-01-04. Commit: 3a231f8. Status: current.

**Problem.** A sealed root over 1.2 GB of balances, every few minutes, within 1.8 GiB, without a pause, while 400,000
balances a second change at random.

**Options.** The figures for the first three are arithmetic; only the last was built.

| Option | Cost |
|---|---|
| Stop and hash | Over a second's pause |
| Copy pages on write | 300,000 pages are all touched within seconds: 1.2 GB more |
| Keep old values for the part not yet scanned | Up to 12 million entries in a minute's scan, 200 MB or more, and a map look-up in every transfer |
| **Copy a few chunks after each block, each as it then stands** | No memory, and nothing for each transfer |

**Choice.** The last. The manifest gives each chunk's height, and whoever restores it adds the changes of later blocks
to each chunk. Changes are sums, so chunks and blocks can arrive in any order. The scan is part of the state machine, so
it ends at the same height everywhere: no voter ever waits for a background job, and one whose disk cannot keep up
drops the chunks and still knows the root.

**Cost.** About 5 MB is copied and hashed after each block for one epoch in four, on the validator's loop. A restore
needs that epoch's blocks, which it would have had to replay after a still picture too.

The same idea replaces an undo log: a block's entries and outcomes are enough to take it back.
