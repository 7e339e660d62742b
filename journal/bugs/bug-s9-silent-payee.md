# S9: one silent payee stopped a payer's holds to everyone

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Once a payee that did not answer had the whole of a payer's quota of holds, a hold to anyone else was `over_quota`.
An independent review of payments found it.

**Fix.** It was mended already: one payee may have only as many of a payer's holds as remain free.

**Tests.** `TestSilentPayeesLeaveRoomForHoldsToOthers` in the ledger, and now `TestASilentPayeeLeavesAPayerItsHoldsToOthers` on real processes.
With a quota of eight, the silent payee got four of sixteen, and holds to another were taken.

**Cost.** One payee has half the quota at most. Several that are silent in turn each halve what is left.

**Tried by another.** Its test on real processes was run again. No variant was tried.
