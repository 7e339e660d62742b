# An old message was told `PDNG` just after a wipe

Date: 2027-01-08. Commit: ec767ee. Status: current.

**How it showed.** `TestMessagesAndUndatedKeysOutlastAHorizonThatKeepsThem` failed once in a whole CI run, within 1.5 s of its gateways' rebuilding. No money was at risk.

**Cause.** Any failed search for the first copy left a message pending, whatever its wait. Two failures were found. The search for a forgotten event read the oldest segment, which
the horizon may be deleting. And validators had only two seconds to give the event. The run was too short for the second. The first fits it, but did not recur by itself in six runs.

**Fix.** That search reads no segment, an event that is forgotten under a read is asked of validators, and a message searches for as long as its sender waits.

**Test.** `TestTheSearchForAForgottenEventNeedsNoSegment` fails without the fix. With all validators paused for 3 s at each retry, the long test failed before and passed after, in one run each.

**Cost.** While the history cannot be read, `PDNG` comes only at the end of the wait.

**Tried by another.** Not yet.
