# L5: one liar crashed a client at an amendment

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A source gave the true schedule without the amendment that added one of its leaders. The client's process panicked.
Since newcomers go to the back of the line of leaders, this takes an amendment that replaces a whole committee, or leaders that fail.
An independent review of the client and the gateway found it.

**Cause.** The pool has no link to a validator outside its roster, and used the nil link.

**Fix.** The pool passes over such a validator. The client names its neighbours again whenever the roster changes, so the leader is kept connected once it is known.

**Test.** `TestAScheduleBeforeItsRosterCrashesNoClient` in `client`, over real connections.

**Cost.** None.
