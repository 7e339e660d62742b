# Webhooks

Date: 2027-01-08. Commit: 38d1013. Status: current.

**Problem.** A processor could get its events only by holding a stream open. The busiest has 84,000 a second.

**Choice.** A webhook is a cursor in the gateway's history, with one message under way. A queue on disk would have been a second copy of the history, and a cost for every payment.

**Messages have many events.** In order and one at a time, a receiver 20 ms away would get 50 a second.
But the convention has receivers drop repeats by the message's ID, and a batch's bounds depend on timing. The options:

| | |
|---|---|
| One message for each block | Any gateway makes the same messages. Not built: a receiver that takes longer than a round would never catch up |
| Save the cursor after a message is taken | After a kill, the same events come in a larger message with another ID |
| Save the message's last position before it is sent (chosen) | The same one write, and a kill repeats the same message. Only a lost folder or a second gateway regroups events, so the guide has receivers go by position |

**Nothing is skipped.** The convention suggests giving up after some days, or at a 410. Either would leave a gap in somebody's books.
A cursor has a checksum that names the ledger and the processor, since a damaged digit could otherwise skip events.
Behind a horizon the webhook stops. A message that announced the gap would be ignored by any receiver that does not know its type.

**Speed.** Everything shared two cores of a busy machine. The first version composed, saved and posted in turn, with JSON by reflection, which was two thirds of its time.
The second writes the usual event by hand, for streams too, and composes the next message while a full one is under way. The two changes were measured together.

| Events a second | First (one run) | Second |
|---|---|---|
| Catching up | 156,000 | 396,000; 324,000; 363,000 |
| The same, with 50 ms at the receiver | 60,000 | 80,000, three times |
| 84,000 offered, with 20 ms at the receiver | 54,000, falling behind | Keeps up (one run) |

With a frozen receiver, payments' p99 at 84,000 a second was 594, 361, 295, 438, 362, 218 and 457 ms, against 264, 250, 233, 222, 309, 223 and 197 with no webhook.
That looked like a cost, although a profile of such a gateway has no sample in the webhook. So each got 16 more runs of 3 s, interleaved on one network.
The median p50 and p99 were 150 and 386 ms with the frozen receiver, and 155 and 373 without. Single runs' p99 ranged from 0.1 to 1.1 s, so a small cost would not show.
