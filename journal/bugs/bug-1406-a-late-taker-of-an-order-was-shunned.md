# 1406: a validator that took a restart order late was shunned for 30 s

Date: 2027-01-10. Commit: afa3d460. Status: current.

**Found by** a model that tested the core.

**How it showed.** One validator ran on without the order for some seconds, and was then given it. The quorum needed it, and payments waited 25 s where they otherwise wait 2.

**Cause.** Its earlier votes were under another roster, so the others had taken them for forgeries.

**Fix.** Until the order's first block is sealed, a shunned peer whose connection breaks is heard again, once (`validator/restart.go`). No rule of agreement changes: every vote is still verified.

**Cost.** Each liar gets one more forgery at an order.

**Test.** `TestAValidatorThatTakesAnOrderLateIsHeardAtOnce` fails without the fix.
