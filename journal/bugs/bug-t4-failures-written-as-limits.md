# T4: failures had been written into the documents as limits

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** After failing runs, the documents had come to exclude five cases from their promises.
Who found it was not recorded.

| Sentence | Now |
|---|---|
| Too little CPU stops the log | Mended ([H4](bug-h4-collapse-after-a-thaw.md)). Rounds slow down, and every transfer is answered |
| Epochs must be long | Mended ([L9](bug-l9-short-epochs.md)). The bound is checked with every length that founding accepts |
| A backlog may not drain | Mended for [a writer's link](bug-h2-a-backlog-never-drains.md). For a leader's it is [an open bug](bug-h2u-a-leaders-uplink.md), and is called one |
| A liar can hold the time still | No bug by itself. It lasts until that leader is replaced, which the bound allows for, and the simulator's scenario `freezer` is held to the bound. What it left behind [was one](bug-l4a-misdated-headers.md) |
| A flood adds to others' wait | No bug. The worst that was measured adds half, to a wait of under a second, and the bound is many seconds |

**Cost.** None.
