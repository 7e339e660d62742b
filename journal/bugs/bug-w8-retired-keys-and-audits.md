# W8: retired keys convinced an audit

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** One liar served a log that the founding fleet's former keys had sealed, or one with an amendment by former operators' keys. An audit
called it correct, although seven validators of eight offered the true one. It did so to the end, with `--until`, with `--follow`, and after it had saved the true log.
Who found it was not recorded.

**Cause.** Such a log is valid from genesis, and the audit compared it with nothing.

**Fix.** For each roster that validators show, the audit gets a block that it has sealed. The latest roster leads, however low its head, and heads of rosters that it
has replaced are ignored. If an earlier roster sealed the audit's last block, the audit follows the headers from there to a seal of the leading one. Rosters
that part ways are an error, since the forged one may be the longer. A follower compares again after each `--patience`.

**Tests.** `TestALongerLogOfRetiredKeysDoesNotDistractAnAudit`, `TestALogOfRetiredKeysConvincesNoAuditThatHearsTheTrueOne` and `TestAnAuditThatHasSeenTheTrueLogTakesNoOther`.

**Cost.** An `--until` before the last amendment also fetches the blocks up to that amendment. A liar who has a quorum of retired keys can make an audit fail, if it is the source
at the place where its log forks. With former operators' keys it can make every audit fail that hears it, until the auditor gives it a dead `--address`.

**Tried by another.** By reading, and by the tests under the race detector; nothing broke. A liar with former operators' keys can still make an audit fail. Letting the audit's own
replay outrank that liar's head would be unsound, since a thief of validators' keys as well can make a log that replays.

A further reader agrees that an audit which hears two logs that both replay can only fail, by the [symmetry](bug-w8-retired-keys-and-validators.md) that holds for validators.
