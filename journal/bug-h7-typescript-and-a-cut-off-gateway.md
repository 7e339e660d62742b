# H7: TypeScript never left a gateway that was cut off

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A gateway that was cut off from the validators answered `pending` with 200, which blamed nobody. A payment ended in doubt beside a ready standby.

**Fix.** It was mended already. Such a gateway sets `behind` beside pending results, and the package then moves on.

**Tests.** `TestAGatewayThatHasLostTheLogSaysSo` shows that a real gateway sets it. "Transfers that are pending go to a standby only if their gateway says that it is behind", in
`sdk/typescript/test/gateway.test.ts`, shows what the package does. No test joins the two.

**Cost.** None.
