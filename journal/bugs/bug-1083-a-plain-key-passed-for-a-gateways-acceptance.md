# 1083: a caller's acceptance passed for a gateway's, and a gateway's second one did not

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested the first fix of [822](bug-822-a-new-directory-stripped-paid-payments.md), as 1083 and 1084. A limited token accepted a misdirected hold in JSON at a gateway of 5151f1b8, under the key of a pacs.002.
A new gateway then named a customer for money that the shop had got. And a hold that a pacs.002 accepted at its second attempt still lost its customer.

**Cause.** That fix believed the plain key of a first attempt, and only the new release kept it from callers.

**Fix.** A customer's payment is accepted under a tagged key from the first attempt on, and only tagged keys are believed, under any of the processor's taggers. The JSON API reserves no key any more.

**Test.** `TestAHoldThatWasAnsweredKeepsItsCustomerOnceItsAccountIsNoLongerDeclared`.

**Cost.** What 5151f1b8 has accepted keeps its customer only while its account is declared. An answer that is sent to gateways of both releases at once may log a second acceptance, which does nothing.
