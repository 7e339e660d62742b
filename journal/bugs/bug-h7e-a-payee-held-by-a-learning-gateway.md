# H7e: a gateway that was learning kept a payee for its whole wait

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** A payee's gateway was cut off and then restarted. Each fetch of a message, and each pacs.002, waited there for its whole wait, so every payment lapsed beside a ready standby.
An independent tester of the clients found it.

**Cause.** Both calls first waited for the gateway to learn the log and its time. The checks of [H7c](bug-h7c-an-acceptance-held-by-a-cut-off-gateway.md) began only after that.

**Fix.** A fetch gives the learning one second. A pacs.002 waits for the learning, and for the log's time, only while the gateway is current, which it asks every second. Both then get 503.
A pacs.008 or a pacs.004 waits as before, like any transfer.

**Test.** `TestAGatewayThatIsLearningSendsAPayeeOn`, on real processes. In the tester's script both calls now reach the standby after 1.2 s, where they took 30 s, and the payer gets `ACSC`.

**Cost.** A payee with one gateway gets 503 while that starts, and must ask again. A pacs.008 or a pacs.004 that waits for more than a second is parsed twice.

**Tried by another.** With 897edaa, the first tester's script was run again on real processes. Beside a gateway that was cut off and restarted, `receive` reached the standby in 1.2 s and `send` in 1.4 s, and the payer got `ACSC`.
A pacs.002 with the default wait got 503 there after 1 s. Nothing else was aimed at it.
