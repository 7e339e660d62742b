# W10b: the command line changed what it was given

Date: 2027-01-06. Commit: 1704130. Status: current.

**How it showed.** `tidewater chain --keys ""` made fresh keys, so a script whose variable was not set paid again at each retry. A `--reference` or a `--profile` in Latin-1 was logged with U+FFFD in it.
Both exited with 0. An independent tester of the clients found them.

**Cause.** The parser gives an empty list the same value as no flag, and passes strings through JSON.

**Fix.** Every command refuses both, with exit code 2. So does `host kill --ids ""`, which meant every validator.

**Test.** The part "exit codes" of `TestInstantPayments`, on real processes.

**Cost.** A profile that is not UTF-8 needs the API, which takes hexadecimal.
