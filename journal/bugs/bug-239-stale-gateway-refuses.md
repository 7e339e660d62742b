# A gateway that was not current refused committed requests

Date: 2027-01-08. Commit: e0575b3. Status: current.

Models that tested the gateway and the promises found it. A paid partial acceptance got "needs protocol 4" at a gateway that had missed the switch.
A paid key got `future_key` at one whose clock was slow, just after a start.

**Cause.** The client judged by the last roster that it had seen, and by the machine's clock, before it asked the log.

**Fix.** Every refusal that rests on the log's state is in `client/objections.go`. It stands only if a seal younger than the request lacks the key, and the reason still holds then.
Until then the entry is pending, and not submitted. `Submit`, which cannot wait, gives `ErrOverloaded` while the client is behind.

Returns and rotations still checked dates by themselves, before that. They now call `Client.Refusal`, which is the same code, and its error names the entry that is new.

**Tests.** `TestNoAnswerContradictsAnother` and `TestLoggedKeysThatAreDatedAheadKeepTheirAnswersAtAHorizon`.

**Cost.** Such a refusal takes a seal longer, and does not come in a stall.

**Not chosen.** Holding the entry back until the client is current. It could not be refused then, and a key from the future would be paid when its date came.

Each test was seen to fail without the fix.
