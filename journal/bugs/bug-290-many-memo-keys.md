# One processor's many memo keys made others' payments lapse

Date: 2027-01-08. Commit: e0575b3. Status: current.

A model that played a faulty member found it. After 4,096 rotations, 1,000 unreadable notices made half of another payer's instant payments lapse.

**Cause.** Each memo was tried with every key that its sender had ever had.

**Fix.** The client notes how many changes it had seen by each position. A memo is tried with the last 32 keys from before its position, and any later ones.

**Test.** `TestAMemoIsTriedOnlyWithTheKeysOfItsTime`.

The log's list of memo keys has no positions, so entries from before a gateway's start are still tried with every key. That was slow because a key remembered 4,096 shared secrets,
and one processor can have 4,097 keys. It now remembers 131,072, in up to about 16 MB: see `TestAllKeysOfOneProcessorNeedOneAgreementEach`.

Such an entry still cost one failed decryption for each key. A gateway's history now notes the position of every 32nd change, in the file `memo-keys`, so at most 64 earlier keys are tried.
`TestThePositionsOfMemoKeysOutlastARestart` covers the file, and `TestAMemoFromBeforeTheStartIsTriedOnlyWithTheKeysOfItsTime` was seen to fail without its use.

The same notes bound the keys that came after a memo. It is tried with those up to the next note, and 32 more of that processor's, so nothing changes for one that has few keys.
Before 198 later keys, 34 are tried where it was all 200. The second test was seen to fail without that.

**Left.** Events that an earlier release stored have no such notes, and a note cannot part the changes of one block. Both slow only the reading of those events.
