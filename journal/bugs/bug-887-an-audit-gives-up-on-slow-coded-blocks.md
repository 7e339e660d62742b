# 887: an audit gives up if every validator needs over 4 s for a coded block (open)

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that tested crowded machines gave 28 validators links of 4 Mbit/s. An audit ended with `the log is unavailable`, and an audit of one named validator then passed.
On 960 validators, all ten audits gave up during a repair. That this was their cause is inferred, and was not shown.

**Cause.** The audit waits 4 s, forgets the request, and asks another validator (`internal/service/audit/remote.go`). The wait doubles only for the one that was silent, and that one has no second turn before all others have had one.
So a patience of a minute buys fifteen waits of 4 s. Each validator that was left goes on gathering, for nobody.

**Status: open.** Keep the requests to silent validators open, and take a late answer. With a prototype, the real audit passed in 23 to 30 s. Until then, name one validator.

**Test.** `TestAnAuditWaitsForABlockThatEveryValidatorIsSlowToGather` has every validator take 5 s. It passes with 7 of them, and is expected to fail with 56. With the prototype, both pass.
With 28 it sometimes passed. A wait also ends a turn, which skips another validator, so a second turn can come just in time.
