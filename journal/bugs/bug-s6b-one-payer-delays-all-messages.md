# S6b: one payer's holds delay every message to a payee

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** A processor placed 800,000 holds of one cent, which lapsed and cost it nothing. Their payee fetched messages in order, under 3,000 a second, and an honest payer's
instant payments lapsed behind them. An independent tester of the clients found it.

**Cause.** A payee has one position for all payers, and gets one message for each request. A payer's quota is a hundred times what that carries.

**Considered first,** and not built:

- Passing over holds that have lapsed. Longer holds, or plain transfers of a cent, do the same harm, and what a position delivers would depend on when it is asked.
- A position for each payer. It needs a new parameter and a new loop at every payee, and each of sixty loops would read the whole flood.
- Many messages in one answer. It changes the format, and only raises the rate that the payer needs.

**Why no change of the gateway alone can mend it.** A payee's only state is the position of its last message, and it gives that as `after`. To deliver the honest payment early, a gateway must answer with a position
beyond the flood. If that is the payment's own, the payee never asks for what came before, and loses messages that may be real payments. If it is a lower one, the same question must get another answer next time.
The gateway would then keep a record for each reader, which a standby lacks, and a payee that crashed before it had handled a message would never get it again. So a fix changes what every payee sends, as the last two
options do. Charging payers for what a payee has not fetched would be a new rule of execution, and validators do not know what is fetched.

**Fix.** The payee keeps the record, as a cursor: how far the log has been searched, and a position for each payer with a backlog, in the order of their turns. One loop serves all payers, the gateway keeps nothing, and
the history needs no new index. Each request first searches up to 131,072 further events for new payers. So a payment behind a flood of 800,000 comes after at most seven of those, and behind 1,000 after one.

**Cost.** A payee must send `cursor` in place of `after`, which stays as it was for the reason above. Each payer's queue reads the events between its own messages again. The rate under a flood on real processes was not measured.

**Tests.** `TestOnePayersHoldsDoNotDelayAnothersMessage`, on real processes, and `TestEachMessageComesOnceAndInItsPayersOrder`.
