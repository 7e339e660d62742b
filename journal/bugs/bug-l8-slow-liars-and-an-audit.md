# L8: a slow liar kept an audit from ending

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A liar claimed one block more than the others, became the source, and served one true block at a time. Nothing left it.
An independent review of money and audits found it.

**Cause.** A source was left only when it failed.

**Fix.** A turn ends after 3 s of waiting, whatever was served. Every other turn tries another validator, and the rest go to whoever served the most in its last one.
There is no least speed, which a liar could keep just above, and an honest link could fall below. A claim counts only with its block, and the audit keeps that block.

**Test.** `TestASlowLiarServesOnlyItsTurn`, with three kinds of liar. It counts the blocks that each is let serve.

**Cost.** Up to half of the waiting goes to trials, and a change of source drops up to two answers that were on their way. That was not measured.

**Tried by another.** By reading, and with a sixth of 120 real validators frozen, which cost an audit 4 s. Nothing broke.
