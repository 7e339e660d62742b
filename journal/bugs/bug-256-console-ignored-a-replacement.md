# The console ignored a validator that had replaced another

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested access. The newcomer took the old one's status port, and then died. The console said that all was well.

**Cause.** A port kept the first ID that it gave, and was passed over once that had left.

**Fix.** A port whose validator has left is asked again who it is.

**Test.** `TestAPortPassesOnlyFromAValidatorThatHasLeft`.

**Cost.** None.
