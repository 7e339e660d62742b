# A closed account can be reopened

Date: 2027-01-10. Commit: 6bfdbfe2. Status: current.

**Problem.** [A test of the controls](controls-under-faults.md) found no way round a limit, and one harm that limits did not bound. A thief with a processor's key could pay all of its accounts into one and close the rest for good.
The payments stay inside the processor, and can be paid back from an audit's entries. Only the closure could not be undone.

| Rule | Why not |
|---|---|
| A daily limit on closures | It bounds the harm and does not mend it, and limits are unset by default |
| Count payments inside a processor as outflow | Most accounts that a thief would close may be empty already |
| A closure needs the authority's consent, or a long idle time | The authority would approve every customer's departure. An idle time needs a date for each of 150 million accounts |
| An amendment reopens accounts | 60,000 bytes name a few thousand, and a processor's mirror does not see amendments of others |
| `unfreeze` or `lift` reopens | A result does not say whether it did, so nobody could undo or mirror it without the state. And a routine call would reopen by accident |
| **A kind of entry, `reopen`, which only the account's processor sends** | Chosen. It is laid out as `close`, and changes the stored balance by +1, so undo, checkpoints and mirrors carry it as they do a closure |

A thief can reopen accounts too. That gives it no more than opening new ones does, and they can be closed again. The price is that a closure's receipt proves only that the account was closed at that position.

**What a thief can still spoil for good.** It can fill the processor's list of 16,384 revocations, after which `--confirm` fails and a token must be revoked in each gateway's file.
Emptying the list when the key is replaced would bring revoked tokens back at a gateway with a stale file, so it stays. [A later entry](room-to-revoke.md) gives the new key room.

**Evidence.** `TestAllThatAThiefDoesInsideAProcessorCanBeUndone` plays the theft and its repair. The ledger's model, the simulator's scenario `controls` and the random traffic of checkpoints, mirrors and audits now reopen accounts.
A thousand fresh seeds of that scenario, from 7310001 on, found nothing.

## The two independent judges

Neither had sent an entry of the controls. Random traffic of them would have changed what every other rule expects, so each has a short script on accounts that its load seldom touches, inside a fault that it already had.
`test/check` sets both limits, closes, permits and refuses as the authority before a quarter of the validators lose their disks, and meets each again afterwards. Its replay judges every outcome, so a stray payment of the load changes no verdict.
The black-box scenario `roster` keeps a closure, a processor's own permit and a largest payment through a blackout and wiped gateways. Neither sends a daily issue, or a suspended processor's payment to the authority.

## What the controls cost

`BenchmarkPayment` gives a validator's CPU time for one transfer among 150 million accounts. The baseline is the same commit without the checks of limits, closures and the room for holds on a transfer's path.

| Median ns, without and with the controls | No limits set | Both limits set |
|---|---|---|
| Two programs in turn on an idle machine, 7 runs each | 454, 446 | 411, 432 (+5.0%) |
| The same, 10 runs each, once the day was asked for only once | 462, 486 (+5.2%) | 444, 463 (+4.4%) |
| One process that turned the checks off for every other block, three runs of 600 blocks | 368, 369; 377, 376; 414, 417 | 383, 384; 407, 412; 422, 435 |

Runs of one program differed by 30% and more, so the first two rows cannot show a difference of 5%. The last compares neighbouring blocks: under 1% without limits, and 0.4 to 3.1% with both.
It leaves out whatever the controls add to a book's bytes, and a gateway's check of a token's limits.

## Three smaller faults

- **`amend propose` believed a validator that had just lost its disk.** It now waits up to a minute for that to say that it has reached the present. To use the amendments that its anchors have would not do, since those may be old too.
  A validator that is cut off and does not know it can still give an old roster; the log refuses such a proposal.
- **An audit named a left-out position as the bad one,** if the copy of a restart order's block was damaged. I first took the order from the anchor or the block. But the order lies behind the slots, and decoding stops at a damaged entry,
  so the commonest damage hid it from an auditor who has only genesis. That audit now takes the header's word for the gap, and says so. With neither an anchor nor a readable header, it still names the position after the last good one.
- **An audit showed neither an opening's account nor an amendment's changes.** [The first fix](an-adopters-four-bugs.md) added them to `--entries`, and was taken back, since an export that an older release began must go on to equal a fresh one. They are in `--changes`, a file of their own.
