# W10b: the command line changed what it was given

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** `tidewater chain --keys ""` made fresh keys, so a script whose variable was not set paid again at each retry. A `--reference` or a `--profile` in Latin-1 was logged with U+FFFD in it.
Both exited with 0. An independent tester of the clients found them.

**Cause.** The parser gives an empty list the same value as no flag, and passes strings through JSON.

**Fix.** Every command refuses both, with exit code 2. So does `host kill --ids ""`, which meant every validator.

**Test.** The part "exit codes" of `TestInstantPayments`, on real processes.

**Cost.** A profile that is not UTF-8 needs the API, which takes hexadecimal.

**Also.** The tester read the guide to say that any statement of a whole period is served in a stall. A camt.053, and a statement at a gateway with a horizon, count back from a present balance, and give 503.
That is unchanged, and the guide now says so.
