# 426: one byte stopped the outbox

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the clients.

**How it showed.** In a database that is not in UTF-8, one reference that could not be converted failed the relay's query for ever. One that did not convert back was paid, but never recorded.

**Cause.** The relay took all text in the database to have one form in UTF-8.

**Fix.** After such an error, the relay marks the rows that cause it as `refused`. It recognises a row by a digest that the database makes.

**Tests.** Three in `sdk/typescript/test/guides.test.ts`, which were seen not to finish without the fix.

**Cost.** None.
