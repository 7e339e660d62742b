# The console showed a status URL's password

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested access. Once that validator was down, the view had its whole URL, and needs no token.

**Cause.** URLs were shown as they were given.

**Fix.** The view and a search's gaps leave out a URL's name and password.

**Test.** `TestTheViewHasNoPassword`.

**Cost.** None.
