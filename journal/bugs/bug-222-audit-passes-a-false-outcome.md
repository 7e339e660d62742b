# An audit passed a log with a false outcome

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that tested the books found it. With a quorum's keys it recorded a rejected transfer of 5,000,000 as posted, made every hash fit, and sealed the log again.
The audit exited with 0, and its history and net positions had the false payment.

**Cause.** An audit hashes recorded results ahead of execution, on many cores. Execution then took the hash of the *recorded* result for that of its own.
The two headers that were compared both committed to the record. The older tests of sealed lies passed only because their lies left some other hash unfitting.

**Fix.** Execution hashes its own result (`ledger/state.go`). The roots of leaves and credits are still hashed ahead, which is sound once the results are equal.
A false root of leaves is traced to its bundle.

**Test.** `TestAnAuditNamesASealedLieInAnyFieldThoughAllHashesFit` finds every field of a result, a lapse and a tip by reflection, changes one, recomputes all hashes that follow from it,
and seals again. It first shows that this recomputing leaves a true block unchanged.

**Elsewhere.** Only the audit hashes ahead: a validator's replay hashes what it executes. Receipts and updates execute nothing, and rest on the seal.

**Cost.** One small hash for each bundle moves to the executing core. An audit that resumes from saved progress does not check the earlier blocks again.
