# H7f: `tidewater events` gave up beside a ready gateway

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** The primary was killed and came back. Later the standby was killed, and the command ended with an error, without trying the primary. No event had come in between, and none was lost.
An independent tester of the clients found it.

**Cause.** It gives up once every gateway has failed, and only an event or a passing refusal cleared that count. So on a quiet stream the failures could be any time apart.

**Fix.** A comment clears the count too. A gateway sends one as soon as a quiet stream opens, and then every 15 s.

**Test.** `TestEventsOutliveFailuresThatComeOneAtATime`.

**Cost.** If something cuts every stream after its first comment, the command goes on trying its gateways, once a second.

**Tried by another.** With 897edaa, the first tester's script was run again on real processes. The command outlived both kills, twice with no event between them and once with one. Nothing else was aimed at it.
