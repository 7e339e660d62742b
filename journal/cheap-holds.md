# A hold for the price of two transfers

Date: 2027-01-05. Commit: 734e4f4. Status: current.

**Problem.** Real schemes pay by holds that are accepted. On 960 validators, 200,000 of those a second collapsed to 134,000
(results in `c7b185c:results/45-waves/holds.txt`). The aim was that a bare hold with its acceptance cost a validator at most three plain transfers.

## What took the time, and what replaced it

| Was | Is |
|---|---|
| A binary search for each answer, and two more for each one in the draft whenever the table was compacted | A small hash table of bitmaps finds a position. An ended hold notes where it ended, so compaction need not reopen any |
| A map of each account's held money, changed twice for every hold | It is filled in only when someone asks, for that processor alone |
| An acceptance missed the cache for its hold, and then for its payee | Both are loaded for 64 entries together |
| A hold was encoded field by field, four times | By hand |
| Taking work back built every entry in full, and missed the cache one balance at a time | It reads only the changes, and makes them in bulk |
| Cutting a block's credits copied every reference | It copies none |

The held money was the hard part, since a proof of a balance needs it at once.

| Option | Why not |
|---|---|
| An array beside the balances | 1.2 GB more |
| Scan the holds for each proof | One bundle of proofs would cost every validator seconds |
| A faster table, changed in bulk | Built. A hold cost 2.5 plain transfers, but 3.6 when the work was taken back |
| Fill one table when anyone asks | One processor's proofs would bring the cost back for all |
| **Fill it for the book that asks** | Chosen. Each hold is looked at once for each book that asks, at most |

## Figures

`GOMAXPROCS=1 go test ./internal/protocol/chain -run '^$' -bench Payment -benchtime 60x`, with 150 million accounts and about 80,000 open holds. The same
file ran on ce3d5c5 and on this code, alternately. These are ns of CPU for each payment, in each of three runs. The machine had eight times as many busy
threads as cores, so all are slow and the spread is wide. Nobody proves a balance in it.

| | Old | New | Medians, in plain transfers |
|---|---|---|---|
| A plain transfer | 382, 392, 397 | 433, 398, 414 | |
| A bare hold and its acceptance | 2,166, 1,826, 1,953 | 877, 734, 844 | 5.0, and now **2.0** |
| With a deadline and a reference | 2,188, 2,050, 1,653 | 955, 854, 945 | 5.2, and now 2.3 |
| *Every block taken back and executed again:* | | | |
| A plain transfer | 912, 823, 1,009 | 783, 556, 593 | |
| A bare hold and its acceptance | 4,982, 4,426, 4,655 | 1,828, 1,147, 1,604 | 5.1, and now **2.7** |
| With a deadline and a reference | 5,453, 4,791, 4,593 | 2,063, 1,567, 1,700 | 5.3, and now 2.9 |

The second ratio has no margin: one more run, of the new code alone, gave 3.6. A validator that a processor follows also cuts the credits, for 150 ns a transfer,
and 250 a hold where it was 360.

## Work ahead

A batch was executed ahead as of the last header's time, and any deadline between that and the next header undid the whole block. It is now executed as of when its
round is due, which is the earliest that its header can be, and a wrong guess of the time undoes only that round and the later ones. Deadlines and holds that
are seconds away never undo anything. A processor that aims a deadline at the tenth of a second between the round and its header still can, in every block.

## Quotas

In the benchmarks' load the busiest processor pays 42%, which is 153,000 holds a second in a burst. An answer now counts as much work as a transfer, since its
hold has paid for a lapse, which costs more. That burst is then 95% of the default `batch_work`. The default `open_holds` is four times what it was, so that
they can stay open for a second and a half. `TestTheDefaultQuotaAdmits200000AcceptedHoldsASecond` does those sums.

## On real processes

`tidewater bench --committees 1 --committee-size 4 --processors 10 --busiest 0.42 --accounts 6000000 --duration 15s --holds --terms --round 50ms --audit`, once
each, on 20 cores that about 120 other threads also wanted. No answer was missing or wrong.

| `--rate` | Committed a second | p50, p99 in ms | `over_quota` |
|---|---|---|---|
| 40,000, with a fifth of the default `--batch-work` | 39,787 | 187, 297 | 0 |
| 100,000 | 99,900 | 201, 400 | 0 |
| 200,000 | 96,859 | 15,057, 25,395 | 26,328 |

The first row is the default quota at 200,000, to scale. **The last is a miss**, as were three earlier runs at that rate. Its threads waited for a core 3.5 times as long as
they ran, and 700,000 plain transfers, which are as many bytes, fell behind too. So it says little about the fleet, where this has yet to be measured.
