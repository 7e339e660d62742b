# H7: TypeScript never left a gateway that was cut off

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** A gateway that was cut off from the validators answered `pending` with 200, which blamed nobody. A payment ended in doubt beside a ready standby.
An independent review of money and audits found it.

**Fix.** It was mended already. Such a gateway sets `behind` beside pending results, and the package then moves on.

**Tests.** `TestAGatewayThatHasLostTheLogSaysSo` shows that a real gateway sets it. "Transfers that are pending go to a standby only if their gateway says that it is behind", in
`sdk/typescript/test/gateway.test.ts`, shows what the package does. No test joins the two.

**Cost.** None.

**Tried by another.** A real gateway ran in a network namespace whose links to the validators were frozen, beside a ready standby. The package's payment and its
stream of events both moved over after 10 s. Its `lookUp` did not: the cut-off gateway answered `pending`, without `behind`, for a key that the standby had committed.
A look-up now has `behind` too, and the package moves on. The Go test above and "a look-up goes to a standby only if its gateway says that it is behind" show the two halves.
The cost is one optional field, and that `lookUp` of a pending key throws at its timeout if no gateway is current.
