# 210: profiles that a start could not reach were left out of the index

Date: 2027-01-08. Commit: e0575b3. Status: current.

**How it showed.** A model that tested losses of power and failing disks found it. The files of profiles failed during one start. After that, no validator served a page beyond each book's first.

**Cause.** Without a file's length, the start noted only page 0 as still to be summed. Once that was done, it saved an index without the others.

**Fix.** The file itself is noted. No index is saved until its length is known and all its pages are summed, which the scrub tries every 5 s.

**Tests.** `TestProfilesThatAStartCannotReachComeBack` and `TestEveryFailedCall`.

**Cost.** None. An index that an earlier program saved without those pages is still believed.
