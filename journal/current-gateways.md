# Gateways that know whether they are current

Date: 2027-01-05. Commit: c4af8c3. Status: current.

*A gateway can now tell most cuts from a stall, and [says so sooner](saying-what-it-cannot-do.md).*

## The problem

Trials from outside found gateways that answered 200 from the past. One was cut off, and kept its streams alive while a hold lapsed unseen.
Five were fed true blocks slowly by two liars, for as long as they were watched. A wiped one gave balances that were 22 s old.
All had one cause: a gateway asked whether blocks were *coming*, and never how *old* they were.

## The options

| Option | Against |
|---|---|
| Compare the header's time with the gateway's clock | A slow clock hides any lag, and a fast one takes a healthy gateway out of service |
| Ask sources for their height | It is their word, and they are the liars |
| Have a nonce sealed for every read, or every second | A read then takes a seal's time, and an idle network is never idle |
| **Bound the log's time by the last nonce, and count on from there** | Chosen. It needs only a clock that measures how much time passes |

A header that holds a nonce is younger than the nonce. So the log's time is at most that header's, plus what has passed since the nonce
was made. A liar who delays anything only makes the gateway seem further behind. A new nonce is made only when blocks come and seem old.

Two limits follow from that bound. At 2.4 s a balance waits for a nonce of its own, and other sources are tried. At 10 s the gateway
is not ready, ends its streams, and marks its pending answers so that callers move on. A statement of a period that is over waits for a
header from after its end, however small the lag. An idle writer now also tries a third source every 32 s, as a busy one did.

With two slow sources, in simulated time (`TestSlowLiarsCannotHoldAnIdleWriterInThePast`):

| The liars send | Behind after a minute, before | Now |
|---|---|---|
| At half speed | 30 s | At most a round, and never over 5 s |
| 5% too slowly | 3 s | The same |
| 1.8 s late | 1.8 s | The same |

## What it costs

- **No balance is read while the log is stalled** for more than 2.4 s. One source's word that it had no later block used to suffice, and
  a liar could say that for ever. Nothing that a gateway can verify tells a stall from being cut off.
- In a stall of over 10 s, callers send their pending transfers to the standby too, and the two then duel for a moment.
- A machine that was suspended does not know how long for. It can answer from the past until it reads a header from beyond its bound.

## Clocks

A forward step of a gateway's clock stopped its payments for up to a minute, since all that the writer had learnt of when to send was
then wrong. The client now gives the writer the time at its start plus the monotonic time since, so there is no step to recover from.
Keys are judged by the log's clock. A gateway with a horizon counts that back from a sealed header; with a fast clock it used to skip
all its events. A backward step is not simulated, because the writer's timers assume that time does not go back.

## Keys from the future

A gateway without a horizon logged a key that was dated 40 s ahead, and one with a horizon took it for new when its date came.

| Option | Against |
|---|---|
| Every gateway refuses every key that is dated ahead | One random 128-bit key in 64 looks like a version 7 UUID, nearly always of a distant year |
| Validators keep each processor's latest date | One such key then makes all dated keys `forgotten` for ever |
| **Refuse those up to a day ahead** | Chosen. It refuses one random key in 200 million, and covers any mistake of time zone |

That one in 200 million was too many. A test of 20 million random keys met it within the hour, and at full rate it is one refusal in 17 minutes. Two minutes for everyone
would have lost the time zones. So a writer narrows the day to two minutes once it has seen a key that can only be random: a processor with such keys cannot be using horizons for them.

So a key can still be logged twice if it is dated over a day ahead, goes to a gateway without a horizon, and is sent again to one with a
horizon when its date has come. [That is now closed](bugs/bug-w1-a-key-posted-twice.md), and a gateway without a horizon refuses no key.

A chain with one forgotten key used to get `conflict` for the others, while a gateway with a longer horizon went on to log it.
They now get `forgotten`.

## Audits

A repeated key stopped every audit at its position, so one processor could deny all others their balances and net positions for ever.
The log is no less sealed for it. The audit now counts each processor's repeats, lists its first hundred, goes on, and exits with 1.
