# A preset for a peak of instant payments

Date: 2027-01-10. Commit: 2a6d844. Status: current.

**Problem.** By calculation the usual sizes admit 113,000 instant payments a second, 36,000 from one processor, and the busiest one's holds for 3 s. The peak is 200,000, of which 84,000 are one processor's, and payees have 20 s.

That is 4 million open holds. The busiest processor has 1.7 million, and a payee may have only as many as remain free, so its quota must be 2.4 million. Large batches gave a quota of one million, which is 8 s.

| Option | Verdict |
|---|---|
| Only the existing flags, and a time limit of 8 s | It would change the scheme's promise to payees |
| A higher limit for every network with large batches | 537f0ad has founded some, and would judge an amendment differently |
| A new field in genesis | Its bytes are hashed, and every verifier would have to learn it |
| **The room is four times the quota in genesis, if that is more than before** | Chosen. Only a network that begins with protocol 6 can have such a quota, so no existing one changes |

`TestTheRoomForHoldsFollowsFromGenesis` and `TestTheInstantPresetAdmitsThePeakWithSlowPayees` check the rule and the sums.

## Measurements

`scripts/memory.sh` runs four validators with 150 million accounts. For the preset, it sends holds with memos of 350 bytes through the library, 42% of them from one processor. They have an instant payment's size, but not its two claims.
Each row is one run, and no answer was wrong. An idle validator had 1,459 MiB.

| Network | Load | Where | Most memory of a validator |
|---|---|---|---|
| Usual, 60 processors | 15.7 million new accounts, 1.04 million holds and 246,000 freezes, which fill those quotas | Two cores | 1,743 to 1,790 MiB |
| The same, with rounds of 300 ms | That, and then 60,000 transfers a second for 40 s | Two cores | 1,798 to 1,833 MiB |
| `instant`, 6 processors | 40,000 holds a second, each accepted after 100 s, so 4 million are open. None was `over_quota` | Two cores | 1,968 to 1,994 MiB, and 8 to 10 µs of CPU for each |
| The same | 70,000 a second for 45 s, each accepted after 19 s. The cores were too few: a p99 of 43 s | Two cores | 1,875 to 1,909 MiB |
| `instant`, 60 processors | **200,000 a second** for 45 s, each accepted after 19 s. None was `over_quota`, but the median wait was 31 s, and 312,819 of 9 million had no answer 60 s later | 32 cores | 2,244 to 2,405 MiB, and 10 to 12 µs |
| The same, with the data in memory | That, for 35 s. All were answered: a median of 27 s, and a p99 of 57 s | 32 cores | 2,278 to 2,442 MiB |
| `instant`, 6 processors, likewise | The same, and it kept up: a median of 19.6 s and a p99 of 22.5 s, of which 19 are the payee's | 32 cores | 2,384 to 2,467 MiB, and 6 to 8 µs |

**So the peak was carried with six processors, and missed with sixty.** The cause is not known. It is not the disk, which I had guessed, nor a quota of holds, and the machine was a quarter busy.
The busiest processor has the same rate in both. All sixty clients ran in one process, so try them on several load machines first. A client also accepts only 16 MiB of pending memos, which at that rate is 0.6 s.

The defaults fit in 2 GB, which is 1,907 MiB, with little to spare. These runs had no profiles, which are on disk, and no gateway asked for the holds of its accounts, which builds two more tables.
A full room of the preset is ten times the usual one of 337 MiB, which gives 5.2 GB with the balances.

**A wrong guess.** With 60 processors on two cores, the preset seemed to carry under 10,000 holds a second. The sixty clients were using those cores to verify seals.
