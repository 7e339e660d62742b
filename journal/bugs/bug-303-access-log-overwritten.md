# 303: other lines overwrote an access log on standard output

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the guards.

**How it showed.** With `>log 2>&1`, a paid key lost its line.

**Cause.** The standard streams had an offset of their own.

**Fix.** A standard stream that leads to the same file is set to append.

**Test.** `TestAStreamToTheSameFileWritesOverNoLine`.

**Cost.** None.
