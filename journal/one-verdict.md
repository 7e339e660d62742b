# One identifier gets one verdict

Date: 2027-01-09. Commit: 537f0ad. Status: current.

**The problem.** The guide promised that `RJCT` is final, and also that a rejected identifier stays free for a correction. A delayed copy has the same bytes as a corrected message, so both cannot hold.
Bugs [416](bugs/bug-416-rejected-and-paid-by-a-waiting-copy.md) and [414](bugs/bug-414-older-gateway-pays-a-rejected-payment.md) paid what had been rejected. The mends before them (225, 412, 417, 500, 503, 504 and 650) had built a protocol among gateways,
of claims that closed and opened a fence, which no simulator ran.

| Option | Result |
|---|---|
| Keep the fences | Two delayed copies that arrive apart are paid |
| Answer `PDNG` to every fault | A payment to an unknown bank stays open for ever |
| Log the rejection under the transaction's own keys | Chosen. A correction needs a new identifier |

**The choice.** A rejection is a transfer of 0 that has expired, with the reference `RJCT` and its code. It ends the same chain of claims as the payment would. A lone claim would be smaller, but a chain must end with a transfer, and a payment can have three keys.
The log takes a key once, so this needs no new protocol, and binds a gateway of any release. `decide` in `internal/service/gateway/messages/verdict.go` is the whole decision, and does no I/O.

- The advice to use a new identifier is given only where the logged entry shows that nothing is paid. It names the row's own identifier, since a new `MsgId` would pay a file's other rows again. A faulty copy of a paid transaction that differs from it gets `AM05`, and no longer its own fault.
- Sound transactions are submitted before rejections. So a 429 spends nothing, and a faulty row cannot take the identifier of a sound one in the same message.
- A wrong currency or amount used to be told without a look at the log. It is logged too, if the identifier itself can be read.
- A pacs.002 has no identifier, so a faulty one is `PDNG` with its reason. A final status is thus always the payment's own, which settles [411](bugs/bug-411-misfitting-answer-gets-acsc.md): that `ACSC` is true of the payment that is named.
- A return whose payment may yet be logged is `PDNG`. The price is that a mistyped UETR never gets a final status.
- A rejection takes the payment's mark. Otherwise a gateway that has lost its memo key would pay a delayed copy.

**What 537f0ad logged.** Its rejections with a code keep that code, even once a correction has taken the identifier. Its fences have no code, and it still pays a copy that comes twice. So a newer gateway that meets a fence logs a rejection under the
transaction's own keys before it tells one. Fences of answers are not looked for: honouring one would leave the payee no way to accept.
The writer still orders an answer against the keys of its condition, since a gateway of 537f0ad forwards such answers.

**Wrong guesses of the prototype.** It took a fence for final without logging anything, so the older gateway could still have paid. It also spent the `RtrId` of an early return, and took no mark.

**Cost.** A rejection takes one to three entries, where a fence took one. Its repetition asks a validator for the entry, as that of `AM04` does. Validators can read the code.

**Tests.** `TestDerivedKeysAreThoseThatEarlierReleasesLogged` has keys that the unchanged code made. Its lines for the claims that opened a fence went with that code.
`TestOneIdentifierGetsOneVerdictInEveryOrderOfDelivery` takes any three of nine kinds of request through all 5,761 orders of their steps. Its log is a model of the writer's rules.
`TestAGatewayOfThePreviousReleaseKeepsToTheSameVerdicts` runs a real 537f0ad.

| Removed | Replaced by |
|---|---|
| TestADelayedCopyOfWhatWasRejectedTakesEffectOnlyIfItIsSentAgain, TestARejectionIsFencedThoughItNamesTheTransactionsOwnElement and the script of 416 | `TestNoDelayedCopyTakesEffectAfterARejection`, in which no number of copies takes effect. Their answers are in `TestWhatIsTurnedAwayOrComesEarlySpendsNoIdentifier` |
| TestAPaidPaymentUnderALaterDateIsToldThatItsIdentifierIsTaken | `TestTheAdviceOfARejectionPaysNoRowTwice` |
| The script of 414 | `TestAGatewayOfThePreviousReleaseKeepsToTheSameVerdicts` |
| TestMessagesFollowThePublishedSchemas | The last part of `TestInstantPayments`, with the same checks |
| TestAnAnswerOpensAFenceOnlyForItsOwnPayment, TestAnAnswerWithAnIdentifierHasOneFenceUnderAnyGroup and TestRequestsThatAreReadAfterAPauseCountAsSentBeforeIt | Nothing, since there are no fences, and the time of arrival counts for nothing |
| The expected failure of 411 | The same answer is among the misfits that must get `ACSC` |

TestARejectionIsLoggedThoughAFenceCameFirst is now `TestOfTwoRejectionsThatRaceBothSendersAreToldTheFirst`. Other tests, and the black-box check, expect `PDNG` for a faulty answer, and give a correction a new identifier.
