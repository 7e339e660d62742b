// Package send gets pending entries into the log. Generation makes the Writer its processor's only one, Outbox signs
// entries into bundles and keeps sending each, and Routes chooses their slots. Beside those, way.go keeps the Outbox from
// flooding its own link, and alarm.go tells a committee of bundles that its leader leaves out.
//
// Its invariants are these, and the first two are checked as it runs:
//
//   - While the generation is held, it is the one that the head names.
//   - While it is held, every bundle of the processor's that is logged is one that is in flight here.
//   - Entries are signed only while it is held, and only once they are known not to be logged.
//   - Within a generation an entry is in one bundle, and a number names the same bytes however often it is sent.
//   - Nothing that Routes learns can cause a wrong answer.
package send
