# A payee declares its settlement accounts

Date: 2027-01-08. Commit: c7b185c. Status: current.

**The problem.** A payer could put a customer's IBAN in `CdtrAcct` and any account of the payee's processor in `CdtrAgtAcct`. A bank that credited the customer had then paid for money that an accomplice got. The guide only told it to check.

**Options.** A list in the roster would let the payer's gateway refuse at once, but it needs a new format and an amendment for each change, and a payer can bypass its gateway. So the payee's gateway has the list, as `--settlement-account`.
It is empty by default, since no account can be guessed to be the bank's own. `tidewater dev` declares every account, because a trial's have no other owner.

**Who logs the refusal.** A watcher in every gateway would have a standby take the generation at any payer's wish. So the gateway that is asked for the message, or is given its acceptance, logs it. A hold that nobody asks for lapses.
A hold that the processor has accepted is still delivered, so that payments from before the declaration can be read again.

**Cost.** A bank that is paid through `CdtrAgtAcct` must add the flag when it upgrades. The refusal spends the payment's identifier. A token with only `read` can cause one to be logged.

**Test.** The part "settlement accounts" of `TestInstantPayments`.
