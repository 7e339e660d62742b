# L9a: the turns of an outage were gone through again

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Nobody lied. Half of the fleet lost power just after a header had been prepared. When it was back, that header was sealed, and the next height then went through one view for
each leader that had had a turn meanwhile: 70 at 10 × 7. At 32 × 7, after an outage of two minutes, that broke the bound of 8 s.
Who found it was not recorded.

**Cause.** Voters pass over those leaders, but deposed them one at a time.

**Fix.** Their complaints, and the roll call, begin with the first leader that is not passed over. A liar gains nothing, since the same leader came next before.

**Test.** `TestAnOutageWithALockedHeaderIsNotGoneThroughAgain`.

**Cost.** None.

**Tried by another.** The change was read for voters that pass over different numbers of leaders, and for complaints beyond the views that are heeded. Nothing was found, and 60 new seeds of `outages` passed.
