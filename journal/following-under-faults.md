# A client's sources under faults

Date: 2027-01-09. Commit: 91e36e02. Status: current.

A model that tested how a client follows the log found two faults. [A later entry](a-queue-shows-by-its-flow.md) supersedes its rests, and corrects what it says of a lost seal. This entry supersedes the length of a rest in [the busiest processor](the-busiest-processor.md).

## Liars could earn rests of 32 s

A client rests on one source when blocks stay 400 ms late, and each rest was twice the last. But the seal's leader can make blocks that late at will, by their dates or by sitting on them.
In simulated time, a leader made some blocks 0.7 s late every 3 s. Nine of 30 validators were 10 ms quicker than the rest, and dripped a block each 1.5 s whenever one was the only source.

| Rule | Longest wait, in 90 s | A link that carries 1.5 copies |
|---|---|---|
| Before there were rests | 0.9 s | Not run |
| Each rest doubles | 31 to 40 s, in five seeds of six | Catches up |
| Replace a sole source that falls 1 s further behind | 3 to 5 s | Never catches up: lateness grows there too, while old copies drain |
| A rest is two or three times the lateness, and so is the wariness after it | 4 to 5 s | Does not catch up |
| The same, with four times | 4 to 5 s | Catches up, but one that carries 1.8 copies stays 3 to 6 s late |
| **Wariness doubles. A rest doubles only up to six times the lateness, and goes to the newer source** | 4.9 s | As before |

What is left:

- Those liars still cost 5 s where they cost 0.9 s, and a sole source that freezes costs 4 to 5 s. If the next source lies too, its rest may be twice as long.
- That link is one queue that never pushes back. If it carries only 1.33 copies, a client of 7 or 30 validators falls ever further behind, under either rule. One of four validators settles 3 s behind, where doubling gave 1.4 s.
- The new rule was not measured in a real overload.

## A processor could pause honest validators' connections

A validator stopped reading a connection for 5 ms after each `Pledge` that came too late, and after each `Poll` that it would not answer. A relay keeps only a processor's last poll.
So 16 polls at once held every member's votes to that relay for 75 ms, and each further processor added as much. This was found by reading.
Now only a flood beyond a quota pauses a connection, and an honest validator passes on a quarter of that quota.

## What held

- In 120 seeds under protocols 3, 5 and 6, a third of the sources spoilt or delayed 3,372 updates, while the client was paused for up to 12 s. All 55,615 updates that it kept for receipts verified alone.
  It never took itself for near the present when its head was over 2.4 s old, and sent no `Poll` before protocol 6.
- 68 real validators took 18,000 transfers, through a pause of the clients, a frozen minority, a killed one and a blackout. An audit found no answer wrong or missing, and 313 sampled receipts verified offline.
- A client that started on those 68 opened 13 connections. On 68 of 537f0ad it opened 68, and none of them logged a message that it could not decode.
- By reading, a pledge gives a thief nothing. A validator whose identity key is retired could not be heard before either, since its handshake fails. Every other must sign the client's own roster and nonce, or is dialled.

## Not mended, and not tried

A client that starts with a lost seal, after the fleet has resumed without it, shows that to 32 validators and then exits. So only those stop, and each further start draws 32 more. This too is from reading.

Real liars, real snapshots, cuts and the switch to protocol 6 were not tried.
