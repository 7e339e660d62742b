# Bounds that follow the seal, in the client

Date: 2027-01-10. Commit: a7cb158b. Status: current.

**The problem.** A bound on what is unanswered caps the rate at the bound divided by the wait. Several were fixed numbers that suited a quick seal, so slow seals or long links cut the rate while cores were idle:
bugs [880](bugs/bug-880-slow-seals-cut-the-rate.md) and [881](bugs/bug-881-memos-cap-a-processor.md). The same bounds end an overload, so they cannot just be wider.

**The choice.** The writer measures the *transit*: how long a bundle takes to be logged once its slot is due. It is the middle one of the last three blocks' averages. The bounds follow it, between fixed limits.

| Bound | Before | Now |
|---|---|---|
| An entry is late after | 2 s | Two transits, from 2 to 16 s |
| One backlog's memos | 16 MiB | What the quota admits in a transit of 0.5 to 1.7 s, from 16 to 128 MiB |
| A token's bodies and messages | Fixed | Up to twice that, once the quota admits over 16 MiB in a transit |
| A memo whose client has no header under 2.4 s old | Waited for a question's answer, and for its turn to ask | Waits for the first header that was no older than that at the call |

## What each gains

Each row has its own load, which the other changes hardly touch. All ran on five cores of a busy machine, with the validators' flight and credit as they were at 5151f1b8. The last rows are single runs.

| Change | Load | Before | Now |
|---|---|---|---|
| When an entry is late | 100,000 transfers a second, with heights of 1.6 to 1.8 s | 50 to 73% carried, in its finder's three runs | 90, 97 and 96%. The window's ends alone move that by 7 |
| The room for memos | 84,000 a second with 350 bytes, and receipts of 0.7 s | 58,200, 59,200 and 58,200, with a p99 of 13 s | 84,200, 84,400 and 84,000, with 1.3 s |
| That and the room for bodies | Half that rate through a gateway, with twice the distance | 3,300 a second | 22,000 of 42,000 |
| The wait for a header | 6,000 encrypted memos a second through a gateway, with heights of 1.9 s, on two cores | 57% carried, and waits of 17 to 22 s | 72%, and 11 to 13 s |
| Few updates are kept until one is looked for | Sixty clients in one process, at 26,000 holds a second | 5.5 GB | 2.3 GB |
| That, and the pace of the collector | Sixteen callers send a gateway full memos | 455 to 461 MB | 317 to 321 MB |
| The writer's own pauses do not count as a queue | | | Shown only by its test |
| Room is checked before encrypting | | | Not measured |

**Overload is as it was.** One processor offered 400,000 a second for 14 s, over three times its quota. The worst p99 was 8.3 s before and after, and the rate held.

**A wrong guess.** The transit was first counted from the cutting of a bundle. But a backlog is booked up to two seconds ahead, so that overload doubled the patience, filled `MaxPending`, and had waits of 12 s.
`TestABacklogDoesNotLengthenTheTransit` shows it.

## Not chosen

| Way | Why not |
|---|---|
| Go by the entries' whole waits | They grow with the client's own queue, so an overload would widen its bounds |
| Let the room while late grow too | On a link that crawls, that is the backlog of minutes that the rule is for |
| Give a body's room back once it is parsed | Requests would be parsed and refused, where they now wait unparsed |
| Have the pure writer wake itself to find its pauses | It would add steps to every simulated run. The client's loop does it, and tells the writer |
| Let go of a request's entries during its wait, which are 87 MB at `--max-pending` | Tried by relying on the compiler's liveness. A weak pointer showed them still held |

## What is missed

- **84,000 a second through a gateway was not shown.** With validators and load on the same five cores, a gateway of two threads carried 66,000 before and up to 78,000 after, with no core to spare.
- **Sixty processors at the full load were not run,** since that needs ten cores. At 18,000 and 26,000 a second, five cores had none to spare. The p99 beyond the payees' time was 1.3, 1.5 and 15.9 s before, and 5.8 and 9.4 s after. Four variants with one change undone or altered had 4 to 13 s. So no gain is shown, and a loss is not ruled out.
- **A gateway that has once been late recovers badly while seals are slow.** Of 100,000 a second it carried 79, 99 and 45% in three runs of three builds, with cores idle, and the row above has half.
  We think, but have not shown, that its callers wait out `Retry-After` while the log runs dry, and then come back with a backlog that is late again. Counting only unsent entries against the room while late may mend it.
  With the validators' half in place, and all on four cores, it carried 89, 82, 86 and 96%, against a target of 95%. Heights took 1.2 to 1.5 s, and a core was idle. Its metrics showed two bounds:
  - Most of the time `--max-pending` was full. Even an idle processor waited 3.5 to 5.7 s, and 524,288 entries carry 100,000 a second only up to 5.2 s. The gateway then took 600 to 670 MiB, so the default stays.
  - A few entries waited over 10 s, and what was pending then fell to 137,000. `TestStragglersDoNotLetASlowLogRunDry` shows that. It was expected to fail, and [now passes](a-gateway-in-400-mb.md).

  A patch, which [has since been taken](a-gateway-in-400-mb.md), lets the room while late be what the log has answered in two transits. It passes that test, but on real processes carried 86, 87 and 75%, and 98 and 108% in two shorter runs, with up to 690 MiB.
  That shows no gain, so it was taken out again. Runs beside a compiler carried 49% without it, and 87 and 45% with it.
- **Memory.** A gateway took 540 MiB when it fell behind those 84,000, and 576 MiB with 100,000 a second under slow seals, where `--max-pending` is nearly full. [400 MB are promised](bugs/bug-297-gateway-memory.md).
- **Encrypted memos under slow seals** still wait up to two heights more than other entries. The 2.4 s are what a rotation waits for, so no client can widen them alone.
- A forwarder's window still opens by doubling with each trip, which takes longer when trips are slow.
