# S2a: `--remove-auditor` could leave the stolen key

Date: 2027-01-06. Commit: 0b86ed1. Status: current.

**How it showed.** An independent tester of the operators' tools added a second key under an auditor's name, and then removed that name. The older key went. The newer one could still read the whole log, and no flag could name it.

**Cause.** Founding refuses two auditors of one name, but the review of an amendment did not. A removal took the first match.

**Fix.** A review refuses an added auditor whose name another will still have. One amendment can still swap a name's key. The log takes whatever enough operators sign, so a removal also takes every key of its name.

**Test.** `TestAnAuditorsNameLeavesNoKeyBehind`.

**Cost.** An auditor that wants two keys at once needs two names.

**Tried by another.** With 517eff0, on real processes, `propose` refused a second key under a name, also as two new ones at once. `approve` and `submit` refused such a proposal from an older build.
With two keys of one name put in the log by that build, one amendment swapped both for a third. Audits then passed with the third alone, and with none once the name was removed.
