# W11: false balances in a camt.053

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** An empty last page dated its balance at the period's start. An open hold was `BOOK`, every page had `CLBD`, and the end of a hold lacked its reference.
Independent reviews of money and audits and of payments found it.

**What was mended already.** The last three. The part "statements" of `TestInstantPayments` shows the first two of them, and the guide's test the reference.

**Cause of the rest.** A page took its dates from its lines, and without any from the period.

**Fix.** A later page without lines begins when it ends. One that has a sequel ends at the next event. A page waits until the history has reached
its `after`, and a period that has not begun takes its balance and its date from one moment. Those last three come from reading.

**Test.** The part "dates of balances" of `TestInstantPayments`, on real processes. It failed before.

**Cost.** None.

**Tried by another.** Its test and the black-box scenario `iso` were run again, and the paging was read against empty pages, open holds and periods that have not ended. Nothing broke.
