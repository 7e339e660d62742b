# W9s: the TypeScript package stayed with a standby that lacked its token

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** An independent tester suspected it, and it was then shown on real processes. A standby's token file was out of date. The first gateway was restarted, and the package
turned to the standby. Every call then got `unauthenticated`, also once the first was back, for as long as the program ran. No answer was wrong.

**Cause.** The package stays with one gateway until that fails, and took every 4xx for a fault of the request.

**Fix.** After a 401 the call still fails, and the next one goes to the next gateway. A gateway that lacks the token writes nothing for it, so leaving it deposes nobody.

Other refusals do not move it. They are about one request, while other calls go on at that gateway, and each move of those would depose a writer. So a standby
still needs the same scopes, `--horizon` and `--max-pending` as the first gateway.

**Test.** "a standby that lacks the token is left by the next call, and one that refuses a request is kept", in `sdk/typescript/test/gateway.test.ts`. It failed before.

**Cost.** None.

**Tried by another.** On real processes, a standby lost the token and the primary was restarted under load. Two calls were refused, neither was logged, and payments went on at the primary. Nothing was found.
