# TypeScript refused a true receipt for a null or a Date

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested untried leads. `pay` took a deadline that was `null` or a `Date`, and `verifyTransfer` then refused that transfer's receipt.

**Cause.** The verifier compared the caller's object, and the gateway had seen its JSON.

**Fix.** It compares the transfer as JSON gives it, with null as left out.

**Test.** `sdk/typescript/test/vectors.test.ts`: "a valid receipt for another transfer is refused".

**Cost.** None.
