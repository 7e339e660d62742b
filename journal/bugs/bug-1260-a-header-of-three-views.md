# 1260: a header that named three views made a member panic

Date: 2027-01-10. Commit: f5e8dba1. Status: current.

**Found by** a model that tested the changes to the seal, in a unit test. No release had it.

**How it showed.** A lying leader of the seal named one slot from view 2 and the next from view 0. A member that had committed that one in view 0, and seen it again in view 1, panicked.

**Cause.** It checked all slots, and then committed them in the header's order. The first commit left view 1, which replaced the second slot's certificate. The check that views ascend had gone with the rule that lets members commit late.

**Fix.** It commits in the order of views. That costs nothing.

**Test.** `TestAMemberVotesOnlyForCertificatesThatItHasLogged` draws certificates, changes of view and headers, and panics without the fix.
