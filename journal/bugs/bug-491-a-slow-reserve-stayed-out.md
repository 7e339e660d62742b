# 491: a slow reserve that had been down never sat again

Date: 2027-01-09. Commit: 7fbdb67. Status: current.

**How it showed.** A model that tested agreement restarted a validator 20 ms from the rest, after a draw had unseated it. With one committee and no other reserve, nobody moved in ten epochs.

**Cause.** The fix of 267 passes over reserves that are known to be dead until they sign a seal. The slowest validator is in none.

**Fix.** In protocol 5, such a reserve asks the seal's leader to hail a nonce that names it. It is then like any reserve that has not signed, and never counts towards a quorum.

**Weighed.** Forgiving the dead every few epochs would seat them again. Having the leader wait for their votes would slow seals.

**Test.** `TestASlowReserveThatIsBackGetsASeat` fails without it.

**Cost.** A liar can hail a dead reserve, which may then take a committee's spare vote for an epoch.
