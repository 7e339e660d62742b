# L2: a hidden seal kept a restarted validator from voting

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** One validator of four lied, and another restarted. Nothing was sealed in three simulated hours.
An independent review of consensus found it.

**Cause.** A lying leader showed a true seal only to the restarted validator, which was two or more blocks behind. That kept the height and threw away the seal. It would resume only
at that height, which no honest validator had.

**Fix.** It keeps the seal of the highest head that it is shown, and uses it when that height opens. One is enough: a quorum held the height before, so that can be fetched. Memory is enough too, since
a restart forgets the height with it.

**Test.** `TestAHeadThatNobodyServesCannotKeepAValidatorFromVoting`, in which three blocks now take 2.5 s.

**Cost.** None.

**Tried by another.** The test fails without the fix. By reading: a second, higher head makes the first one fetchable; a restoration needs no block beyond its checkpoint, and the
validator that follows it has forgotten the height; and the header and its endorsement are on the disks of those who committed. Nothing broke.
