# Payments that shut out their answers

Date: 2027-01-10. Commit: 537f0ad. Status: current.

**Problem.** A pacs.008 waits at its gateway until its payee answers. Meanwhile it holds one of its token's connections, and its size in that token's bytes. A bank's own answers to others need the same.
So two banks that fell behind filled their shares with payments, and each then refused its own pacs.002 with 429. Nothing moved until the holds lapsed.

**How we knew.** A profile of single payments was taken on three busy cores, at more than they could carry. It showed connections being accepted and closed, and the run settled nothing for nine seconds.
Reading then found the same for the 64 MiB of messages, which is 2.3 s of the largest processor's payments, and for the 48 MiB of large bodies.

**Options.** Each ran once, with one payment in a message, on those cores. A token had about 6,700 connections.

| Payments may take | Offered | Settled a second | Lapsed, or unanswered 30 s after the end |
|---|---|---|---|
| All connections, as before | 6,000 a second for 15 s | 225 | 80,026 of 90,000 |
| Three quarters | The same | 924 | 48,296 |
| All | 4,000 a second for 10 s | 437 | 22,614 of 40,000 |
| **Half** | The same | **1,259** | **None** |

Three quarters was a wrong guess. A bank answers about as many payments as it sends, and an answer that is refused waits up to 8 s.
A separate token for answers would also work, but nothing makes a bank use one.

**Choice.** Messages that pay get half of a token's connections, and the same 64 MiB as before. Other messages get 16 MiB more. A large one counts half as much again, which leaves 5 MiB of the large bodies free.
A payment beyond that is refused before it is parsed, since the name of its root element cannot be escaped. Its connection is closed, and it does not pause the token's other requests, as a parsed one would.
Nothing of it has been submitted, so its identifiers stay free.

**Cost.** One token can have about 15,000 messages of payments waiting at a gateway, where it could have 30,000. A bank that only sends gains nothing by that.

**Tests.** `TestABankWhosePaymentsFillItsShareCanStillAnswer` and `TestPaymentsLeaveAsManyConnectionsForAnswers`.
