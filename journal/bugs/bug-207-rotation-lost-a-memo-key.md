# 207: a rotation that met another, or an amendment, deleted a memo key

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the operators' tools.

**How it showed.** A gateway was given the present key file, rotated by itself at its start, and deleted that file. The memos of its time could not be read.

**Cause.** A gateway that lacked the logged key made the next key from its own, and noted it as replacing the logged one. The last step then compared only signing keys.

**Fix.** Such a gateway answers `wrong_key` and writes nothing. A replaced file is deleted only if the next has all its memo keys, which also covers a rotation that an earlier release began. A failed read of the files of a rotation is an error, and is not taken for their absence.

**Test.** `TestOnlyTheHolderOfTheLoggedKeyBeginsARotation` and `TestAReplacedKeyIsDeletedOnlyIfTheNextReadsItsMemos`.

**Cost.** Two more signatures for each rotation in an HSM.
