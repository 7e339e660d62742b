# Valid messages were refused

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested from outside. A pain.001.001.03 with `CtctDtls/Othr` was, and a recall or an inquiry that named a pain.001.

**Cause.** The table of elements that changed in 2019 lacked that one, and a `RltdRmtInf` with no method. The list of original messages lacked pain.001.

**Fix.** All three are taken.

**Test.** `TestElementsThatOlderVersionsHaveAsTextAreCarried`, and `TestInstantPayments`, part "inquiries about another".

**Cost.** None.
