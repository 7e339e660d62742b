# 659: a payee that polled with `receive` fell behind the horizon

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that tested the connectors. A bank polled all the time, and only paid out for one horizon. From then on it got 410, and its next payment was not delivered.

**Cause.** The command dropped the cursor of an answer without a message.

**Fix.** It still exits with 1, and gives that cursor in its error, and in JSON.

**Test.** `TestInstantPayments`, part "commands".

**Cost.** None.
