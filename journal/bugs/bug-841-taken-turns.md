# 841: a caller kept a payment from ever being returned

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that followed other testers' leads. A limited token made one transfer under the key of a payment's first turn, and another processor's entry came next. Every return of that payment then stayed `pending`.

**Cause.** `count` took whatever had a turn's key for its claim, and read the next position for the return. A chain with two returns of one payment was also refused for good if only the second turn was taken.

**Fix.** The keys stay as they are, since they alone keep an old and a new program from both returning a payment. All claims of a turn have the same contents, so the index tells a claim from anything else, without a validator.
A turn that anything else has is passed over, wherever it stands in a chain.

**What the first try missed.** Each turn that was passed cost a slot's time, so a thousand taken keys would have held a return up for a minute, and the search began afresh with each call. A run of taken turns is now read from the index,
256 at a time, and a client remembers how far it has counted for up to 1,024 payments. With a horizon, only the first turn's neighbours were searched for in the log, so a chain whose next turn lay 300 further looped until its own key was forgotten.

**Tests.** `TestKeysThatACallerHasTakenBlockNoReturnAndNoAnswer` takes up to 600 turns with entries of several kinds, and then returns by JSON, by chains and by pacs.004, also at a gateway with a horizon.
`TestAGatewayThatPassesNoTakenTurnContendsForTheSameOnes` races a gateway of 5151f1b8.

**Cost.** None unless a turn is taken. A gateway or Go client of 5151f1b8 is still blocked by such a key.
