# Settling a day

Date: 2027-01-08. Commit: 6aeb7f8. Status: current.

**The problem.** A processor could not list its accounts, get one statement for them, hear that one was low, or find a payment by UETR. The clearing authority
needed an audit of the whole log for each period: 6.5 s for 10 million entries, and hours for a day at peak. None of this may add work for each payment.

Figures are from `dev` with four validators and 5 million accounts, with all its processes and the load on three cores of a busy AMD EPYC.

## Everyone's net positions

| Option | Verdict |
|---|---|
| Validators keep sums by pair | Not built. It changes the protocol, and every validator pays for a report |
| Validators give the authority's key the whole log | Not built. That key would read what no amendment had granted it |
| Add up the processors' own figures | Not built. It takes the word of those who owe |
| **A following audit writes running sums for each block** | Two binary searches give any period: 84, 102 and 90 ms at 300, 3,000 and 30,000 blocks in which all 3,540 pairs pay |

Sums at each minute would be smaller, but could not cut at any time. A resumed audit still checks the whole file's CRC, as for every export, so its start does slow with age.

## One statement, and warnings

Events are stored by position, and running balances by account. A second copy of the balances would cost every payment, so a reader joins the two.
Warnings are a filter on that join, and not thresholds that the gateway keeps: any gateway then gives the same ones, also after a lost disk.

| Step | Statement by the command line, lines a second | Searching stored events for warnings, events a second |
|---|---|---|
| The ordinary search of the index, for each account of a page | 37,000 | 62,000, so a watcher that fell behind at 84,000 would never catch up |
| Keep a reader's balances from page to page | 52,000 | 82,000 |
| Also open the index once for a page, and print while the next comes | 78,000 | 182,000 |

These are single runs, and the first was shorter. We guessed that the searches' reads were the cost, and built the second step first. Half of it was `open` and `close`.

A watcher that kept up with the log first cost the gateway 1.1 to 2.4 µs a transfer. It now walks the tail's postings beside the events.
At 84,000 transfers a second, in three alternating runs of 15 s:

| Gateway's CPU for a transfer, µs | | | |
|---|---|---|---|
| Before | 8.55 | 8.02 | 8.95 |
| After, which runs no new code for a payment | 9.08 | 8.67 | 6.64 |
| After, with a watcher of all accounts | 9.19 | 9.50 | 8.40 |

## Searches

A UETR needs no new index: it is a key of the payer's, the key of a hold that the payee already lists, or a position.

The console could have indexed the whole log, at 200,000 entries a second. It asks gateways for positions instead, and verifies those.
Passing on the gateways' answers would have shown decrypted memos to an auditor. Passing a searcher's token to every gateway would have given it to other processors.

## Left alone

TypeScript verifies 6,000 receipts a second from one answer, but still only 10 to 12 if each is of another block. Nearly all of that is two BLS checks in JavaScript.
Joining them would gain under a factor of two by the profile, for cryptography of our own.
