# L4a: a leader's false time outlived it

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** At 10 × 7, the seal's leader let its headers' time fall 1.45 s behind, little by little. Then it and the other liars fell silent, so that every honest vote
was needed. One honest clock was 0.3 s fast. Nothing was sealed for 78 s in one run and for nearly three minutes in another, against a bound of 10.4 s. With the time 1.45 s ahead and
one clock 1.45 s slow, each height took 4.9 s.
Who found it was not recorded.

**Cause.** Honest leaders date headers by the log's clock, which only a seal moves. So each repeated the liar's error, and the one voter refused every header, or voted too late, until its own turn came.

**Fix.** After a change of leader, a header has its leader's own time if that is later than the log's clock. If it is earlier, that is used once a second leader has failed. A liar gains nothing: it could always choose its time.

**Test.** `TestALeaderThatMisdatesItsHeadersCannotSpoilItsSuccessors`. The first seal now takes 1.2 s. In the second case heights take 1.3 s for about 25 s, while the log's clock comes back.

**Cost.** None that is known.

**Tried by another.** The change was read for a header whose time does not grow, or whose rounds are not due, and none was found. 400 new seeds of the simulator's mix passed.
