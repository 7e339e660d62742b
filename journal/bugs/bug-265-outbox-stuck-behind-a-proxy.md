# The outbox stopped for good behind a stock nginx

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. Once 10,000 rows waited, each request was over 1 MiB and got 413. A small `--max-pending` did the same.

**Cause.** The batch was fixed.

**Fix.** The relay halves its batch after any failure, since a proxy or a narrow link need not say why, and grows it slowly again. `pay` halves its requests after a 413 too.

**Test.** `sdk/typescript/test/guides.test.ts`, and `TestARequestThatIsTooLargeOrTooSlowIsSplit`.

**Cost.** Behind such a limit, about one request in twelve fails during a backlog.
