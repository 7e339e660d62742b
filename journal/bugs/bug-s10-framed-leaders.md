# S10: one processor deposed honest leaders

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A processor booked its bundles for two rounds, and showed the members an overdue one. 96 honest leaders fell in 20 s.
An independent test on real processes found it, as did an independent review that attacked the core.

**Cause.** The repeats filled the processor's quota in the leader's batch. They were skipped at the merge, so they excused nothing, and members saw censorship.

**Fix.** A bundle excuses a leader that could not have known it to be spent when it proposed. A censor gains a bundle's worth of excuse only from its victim's own repeats.

**Test.** `TestAProcessorCannotDeposeHonestLeaders`.

**Cost.** A member keeps the books of the last few blocks.

**Tried by another.** The test is as strict as the attack that first showed this, and passed with three seeds. Nothing broke.
