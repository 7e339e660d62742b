# Several gateways at once

Date: 2027-01-08. Commit: 03b73340. Status: current.

**Problem.** A processor has one writer, because only one place can know that a key is new. Two gateways that both had work kept
deposing each other, and each swap voided the other's bundles. So no load balancer could stand in front of them.

| Option | Verdict |
|---|---|
| Several generations for each processor, with the keys divided among them | Not built. It would divide the index too. But it changes the books and every tip, and a request that reaches the wrong gateway must still be passed on |
| Gateways call one another | Not built. It needs addresses, a port and its own TLS, and an answer that someone must believe |
| **Send the entries to the writer through a validator, and read the results off the log** | Chosen. Every client is connected to the leaders already, and already answers for keys that a rival logs |

To the writer, a forwarded entry is one more retry. If it is not logged within a second and four seals, its client takes the generation, as it always did.
So a dead writer, a lying validator and a full queue all have one remedy.

## What the first design missed

- **A thief of the old key could have left entries with a writer that has the new one,** to be logged after the rotation. So the writer drops its guests
  when it loses the generation, and a message is good for one generation only.
- **A signature is not enough.** The condition of a payment in ISO 20022 has the plain key of its TxId, which [validators must not see](bugs/bug-s5b-guessing-a-txid.md).
  So the message is encrypted, under a signature of the long-term key that is never shown.
- **A failed condition was a final answer while a copy could still be logged.** It now waits for the swap, as a forgotten key does.

## Figures

Three gateways of one processor and 1 × 4 validators shared five cores of a busy AMD EPYC. A script sent 100 requests a second for 8 s, to each gateway in
turn, and compared every result with the audit. All were right. The runs with 200 alternated.

| Transfers in a request | | p50, ms | p99, ms | Swaps |
|---|---|---|---|---|
| 200 | Without `--forward` | 305, 243, 265 | 1,777, 1,210, 1,062 | 28, 38, 32 |
| 200 | With it | 80, 80, 78 | 121, 142, 132 | 1, 1, 1 |
| 200 | One gateway | 82 | 132 | 1 |
| 1 | Without; with | 223; 69 | 869; 104 | 34; 1 |
| 200; 1 | With it, and the writer killed after 4 s | 97; 87 | 2,439; 2,112 | 2; 2 |

The last row is why it is off by default: a plain standby takes over in 0.4 s. Four seals take that long only on an idle network.

## What it does not do

Requests are shared out, and the log is not: every gateway still indexes all of the processor's keys and keeps its whole history. How the highest rate grows with
their number was not measured. A chain that loses a race for one of its keys at another gateway costs one takeover. The simulator's clients do not forward, so
only the writer's own tests try it with lost, changed and repeated messages.
