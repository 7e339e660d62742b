# A token can be limited to accounts and an amount

Date: 2027-01-09. Commit: 8c09ab8. Status: current.

**Problem.** A model that tried the ledger as a new scheme would gave a checkout a token with `pay`. It emptied the settlement account in one call. One token of the authority's issued 9×10¹⁸.

**Choice.** The check is in `admission.Submitting`, through which every caller's entry leaves a gateway, so a new path cannot forget it. It judges entries, and not requests: a routed pacs.008 is checked on the account that it debits.
Requests that are submitted in parts or later ask first as well, so that a 403 means that nothing was submitted. A token without limits pays one look-up in its context for each request.

An answer names its hold only by position, so the gateway looks the hold up. A position that is no hold yet is refused, since it could be one by the time that the answer is logged.
A refusal repeats no account or amount, since a token with only `pay` may have sent only a UETR.

| How the file has limits | Result at a gateway of 537f0ad |
|---|---|
| More words on the token's line | It refuses the whole file, so one limited token stops all payments there during an upgrade |
| A comment alone | It takes the token as unlimited |
| The whole line as a comment | Safe, but a live token looks like a disabled one, and the old `token revoke` cannot find it |
| **A comment, and a hash under a prefix with a line break** | No header can hold that prefix, so the token gets 401. The old commands list and revoke it. A lost comment ends the token, and not its limits |

A scope `issue` was the other way to bar issuing. Every present token of the authority's would have lost that right, or the scope would have had to be implied.

**Not done.** A token has no daily sum. A gateway's count would not outlast its folder, nor be shared with its standby.

**Tests.** `TestATokensLimitsHoldOnEveryPath`, `TestATokenCanBeBarredFromIssuing`, `TestNoDamageToItsLimitsLeavesATokenUnlimited`, and `TestALimitedTokenPaysNoPartOfAFileAndNothingAtThePreviousRelease` beside a real gateway of that release.
