# 298: a bad intermediate was served, and joined authorities were dropped

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** models that tested the guards and the guides.

**How it showed.** A renewal with an expired or damaged intermediate replaced a good chain. Two authorities that shared a line were both dropped in silence.

**Cause.** Only the leaf was parsed and dated, and the library passes over what it cannot read.

**Fix.** One parser reads every PEM file. It parts blocks that share a line, and reports each that it cannot read. A chain is judged by all its certificates.

**Test.** `TestOnlyAWholeRenewalIsServed` and `TestExactlyTheAuthoritiesInTheFileAreTrusted`.

**Cost.** A renewal with an expired certificate that no client needs waits until the present chain is no better.
