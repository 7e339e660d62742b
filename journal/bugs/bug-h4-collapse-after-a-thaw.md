# H4: the log collapsed after a thaw, with slow disks, or with little CPU

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** At 4 × 30 and 150,000 transfers a second, a thaw of nine members in every committee left 285,000 transfers unanswered 30 s after the load, in one run of two.
Runs on real machines and the independent check of the promises found it.

**Cause.** The timetable offered slots whatever became of them, and being late made more work.

**Fix.** [Only a seal opens rounds](../closing-the-loop.md), so a slow fleet does fewer, and the backlog waits at the writers. That entry has what was tried and failed.

**Tests.** The independent check's fault `overload`, the simulator's trials under stress, and these runs at 65b911c: 4 × 30 on one machine of 32 cores, beside other work, with 150,000 a second. Every transfer was answered,
and the bound is 25 s.

| Fault | Longest wait before it | During it | In the 8 s after | Later |
|---|---|---|---|---|
| Nine in every committee freeze for 20 s; three runs | 0.4 to 0.5 s | 1.2 to 1.4 s | 0.8 to 1.3 s | 0.8, 2.0 and 5.1 s |
| Nine in every committee die; two runs | 0.4 and 0.5 s | 1.0 and 1.5 s | | |

    tidewater dev --dir net --committees 4 --committee-size 30 --processors 60 --accounts 6000000 --gateways 0 &
    tidewater bench --dir net --rate 150000 --duration 44s --range 2s..7s,8s..28s,28s..36s,36s.. &
    sleep 8; tidewater host --dir net pause --for 20s --ids "$(tidewater host --dir net choose --per-committee 9)"

Why one run's later waits rose to 5 s was not looked into.

**Cost.** With 960 validators at ac7b2d9, the healthy p99 was 1.0 s where ce3d5c5 had 0.59 s, and after nine deaths in every committee it was 4.9 s where it had been 1.5 s. Both are within the bound. An idle log seals more headers.

On one machine of 32 cores, all the fixes together cost nothing that could be measured. In three alternating runs each, the p99 was 103 to 111 ms at d7805bf, and 106, 109 and (on a busy host) 219 ms at ce3d5c5. The median CPU time was 2% higher, which is within the range.

    tidewater bench --committees 4 --committee-size 7 --processors 14 --accounts 1400000 --gateways 0 --rate 100000 --duration 20s --audit
