# Credit and excused fences under faults

Date: 2027-01-10. Commit: 537f0ad. Status: current.

A model that had not written [credit and the new rules of fences](pressure.md) tested them. All times are simulated, unless they say otherwise.

## Found

**A burst was slowed.** In the cost model, at 8 × 4 with 60 processors, one quiet processor submitted 100,000 transfers at once.
What was spare of the budget was divided among all sixty, though nobody else wanted it. Each is now offered a quarter of what is unused.

| Others' transfers a second | Before credit | With credit | Mended |
|---|---|---|---|
| 10 | 474 ms | 474 ms | 474 ms |
| 20,000 | 494 ms | 609 ms | 506 ms |
| 200,000 | 504 ms | 961 ms | 522 ms |

That might have undone credit under overload. On machines that carry about 400,000 a second, in one run each, it did not:

| Offered | Carried | A quiet processor's median and longest wait | The same, mended |
|---|---|---|---|
| 800,000 | 342,000 | 1.15 s, 1.6 s | 389,000; 1.07 s, 1.4 s |
| 2,000,000 | 399,000 | 1.23 s, 2.0 s | 409,000; 1.43 s, 2.0 s |

So the target of 1.5 s for a quiet processor is missed at five times too much.

**Two ways broke the bound.** In both, each committee of a lane has f liars and one member that is 150 ms further away, so certificates come after the fence.

- A leader of the seal that waited, and then passed those slots over, was never blamed. Only fences teach voters a longer trip. It censored for all of the 50 s that were watched, and used to last 2.1 s.
- Liars that voted only for empty batches made voters forget the trip again and again. Under an honest leader of the seal, a bundle waited 12.3 s, against a bound of 8.2 s and 3.9 s before.

The remedies are to excuse only a fence, and to learn nothing of the trip from an empty batch. Even so, a leader that fences such a lane stays for 3 to 6 s, while voters learn the trip.

## Held

- 600 seeds of `check` and 100 of `search`, from 8100000. They found neither of those two. With both remedies, 250 more passed.
- With every credit forced to 256 bytes, 20 seeds each of `duel`, `payments`, `amendments` and `controls` passed.
- Three leaders of eight that give no credit and have the last word make a transfer wait 0.9 s at most. With a credit of 170 KiB, a dead lane or a censoring one held up no more than without.
- A patient censor was replaced within 0.9 s in nine runs, with 0, 20 and 60 reserves and liars that showed no certificate. Nobody was shunned.
- A stalled committee came back within 3.4 s, with a needed member up to 210 ms further away.
- Real processes: four validators of 537f0ad and four of this release carried 1,200,000 transfers under protocol 5, through pauses, with no wrong or missing answer and no warning.
  Sixteen under protocol 6 answered 17.8 million rightly in an overload. The load's generator shared their three cores, so that says little of rates.

## Not tried

Beyond what the seeds draw: censors across a change of epoch or roster, and credit for suspended or new processors, across generations, or with large entries and chains. Not at all: a real switch to protocol 6 under load; 960 validators.
