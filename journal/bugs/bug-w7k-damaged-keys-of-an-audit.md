# W7k: damage to an audit's saved keys hid or invented a repeat

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester suspected it from the code. On real processes, with a bit flipped in the records under `--state`, a resumed audit said that an honest processor had used a key twice.
In a test, the same damage hid a true repeat, and the audit passed.

**Cause.** The progress and the exports had checksums, but the files under `keys/` were only counted.

**Fix.** The progress holds the length and the CRC of each file. A file is checked against them each time that new keys are to be compared with it, so also in an audit that runs for months.

**Test.** `TestDamageToSavedKeysNeitherHidesNorInventsARepeat`.

**Cost.** Each check reads the files once more; that was not measured. A `--state` that was saved without these checksums is refused.

**Tried by another.** An independent tester flipped, cut, deleted and swapped files of saved keys, and deleted their folder. Each resumed audit failed and named a file, also when it was run again.
Bytes after a file's saved end, and eight interruptions of a follower by SIGKILL or SIGTERM, raised no false alarm. Nothing was found.
