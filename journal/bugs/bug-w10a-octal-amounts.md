# W10a: the command line read 0002500 as 1344

Date: 2027-01-06. Commit: d7805bf. Status: current.

**How it showed.** An independent tester of the clients found it, in plain use. `tidewater transfer 0:4 1:4 0002500` paid 1344 and exited with 0, and `tidewater accept 000050` accepted hold 40.
The API and `tidewater chain` read the same text as decimal. Files of fixed-width fields have such numbers.

**Cause.** The parser of the command line reads integers as Go does, so a zero in front means octal.

**Fix.** Every integer argument and flag of `tidewater` is decimal (`cmd/tidewater/numbers.go`). Accounts, keys and the API's parameters have parsers of their own, which were decimal already.

**Test.** The part "exit codes" of `TestInstantPayments`, on real processes. It fails without the fix. The tester's script now pays 2500 with each command, and accepts hold 50.

**Cost.** `0x10` and `1_000` are now errors of usage.

**Tried by another.** Padded, signed, empty and overflowing numbers, `1_0` and `1e2`, as amounts, positions, processors, keys and quotas. Nothing broke.
