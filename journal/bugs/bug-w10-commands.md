# W10: a return of 0 returned everything, and send passed after RJCT

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** `tidewater return POSITION 0` paid the whole payment back. `tidewater send` exited with 0 after `RJCT` and after `PDNG`.
In the same way as the first, `--hold-until 0001-01-01T00:00:00Z` made a plain transfer.
An independent review of money and audits found it.

**Cause.** Zero stood for "not given". `send` printed its report without reading it.

**Fix.** An amount that is given must be at least 1, and a time must be one that the log can hold. `send` exits with 0 only if every status is `ACSC`,
or is the payment's own `RJCT` where the message refused it (`iso20022.Unmet`).

**Test.** The part "exit codes" of `TestInstantPayments`, on real processes. It failed before.

**Cost.** A script that ignored rejections now sees exit code 1. The report is printed as before.

**Tried by another.** Its test and the black-box scenario `iso` were run again. The other commands, and the fields of JSON, were read for a zero that passes for "not given". Nothing broke.
