# `pay` made a third of a routed payroll lapse

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the product from outside. A payee that answered each payment in 0.3 s, one after another, reached only 65 of 100 within the time limit.

**Cause.** The command placed 100 holds at once, whatever the payee's pace or the network's limit.

**Fix.** `internal/service/payfile/waves.go` gives each payee one hold, and then as many as it would answer one by one by halfway between its quickest answer and the limit. Rows of an earlier run answer at once, so they teach nothing. The directory's answer has the limit.
A fixed target of a few seconds would keep a payee that takes 7 s over any number of holds at one.

**Test.** `TestHoldsGoAtTheirPayeesPace`.

**Cost.** A few more waves at the start. A payee that takes over half of the limit gets one hold at a time, since a second could lapse.
