# Forgetting keys

Date: 2027-01-04. Commit: 830364d. Status: current.

**The problem.** At 86,000 transfers a second an index grows by seven billion keys a day, and a gateway that has lost it needs
five hours to learn one day's. A processor should be able to bound both. No key may ever be logged twice.

## Deadlines are not enough

The plan was to forget a key some time after its transfer's deadline, and to refuse a transfer whose deadline is older than that.
It handles a faithful retry. It fails for the retry that applications really write, which builds the request again with the same key
and a deadline of "now plus ten seconds". The gateway has forgotten the key, the deadline is fresh, and the payment is made twice.
Whatever tells the gateway that a key is old must be in the key.

| Option | Why not |
|---|---|
| Forget by the deadline | The above |
| Keep a Bloom filter of forgotten keys | It still grows, must still be learnt from genesis, and refuses some new keys |
| Require ascending keys, and refuse all below the highest forgotten | Many servers of one application cannot easily count together, and one large key blocks all others |
| Have validators keep the keys | It moves the growth to 960 machines |
| **Require keys that carry their date (version 7 UUIDs)** | Chosen. It is a standard, and every language has it |

Deadlines keep a part: they make a result final while it can still be asked for. Safety does not use them, so the horizon also
covers entries that have none, such as openings.

## The rule

A writer sends no key that is dated more than 10 s after the last header that it has verified. So a key is only ever in blocks
later than its date less 10 s, and an index that is complete after some block can tell which keys it would have seen. Both sides use
the log's time, so a wrong clock can have keys refused but not repeated. Without the first half, a key from a fast clock would be
logged, forgotten, and look new when its date came round. Each of six planted flaws in these rules fails the writer's tests.

A writer without a horizon takes any 128 bits, and so cannot keep the rule. [The log notes](bugs/bug-w1-a-key-posted-twice.md) the dates of the keys that break it.

## Starting in the middle of the log

- **Where?** The client goes back from the present in doubling strides, and bisects. It checks the seal of each header that it
  uses. It counts the horizon back from a sealed header, so a wrong clock cannot make it start too late.
- **With which long-term key?** A client used to learn that from the rotations that passed by. The key is now in the processor's
  tip, which adds 32 bytes for each processor to a block, and removed that mechanism.
- **With which roster?** It takes the roster that the header names, if the operators approved it, as a verifier of a receipt does.
  A client that starts from genesis also sees that each amendment was logged.
- **With which balances?** Validators keep no old ones. The history adds up changes from where it began, and a statement is
  shifted so that it ends at the account's verified balance.

## Measured

`TestAHorizonBoundsTheFolderAndRepeatsNoKey` pays 1,000 transfers a second through a gateway with a horizon of 5 s and small files.
Every 5 s its folder held 552, 1,124, 1,684, 1,676, 1,840, 1,868, 1,860, 1,796, 1,772, 1,768, 1,932 and 1,748 KiB.

We also started gateways with no folder after about 90 s of 40,000 transfers a second between two processors, with the load
still running, on a busy machine:

| | Ready after | Folder |
|---|---|---|
| No horizon | 3.5 and 4.0 s | 321 and 336 MiB |
| `--horizon 5s`, which keeps 15 s | 0.55 and 0.53 s | 41 and 37 MiB |

No horizon of hours was run.
