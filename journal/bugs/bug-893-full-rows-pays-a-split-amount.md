# 893: with `--full-rows`, a short row paid 12 for `12,50`

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that reviewed the known issues.

**How it showed.** A row left out its reference and had a decimal comma. It had as many cells as the heading, so with `--full-rows` it paid 12, with the reference `50`.

**Cause.** The flag is the user's word, and nothing in such a row can check it.

**Fix.** An amount that has a number beside it is now taken only with `--total`, the sum as the file's writer knows it. A split amount is smaller than the true one, so the sum shows it.

**Also considered.** Requiring the total with every `--full-rows` would stop files in which no amount is in doubt.

**What remains.** A total cannot show a stray comma in a key or an account, such as `1:23,45` under `to,reference` in a short row. The flag still vouches for those, and `TestARowThatIsFalselyCalledFullPaysNoOtherAccount` is expected to fail.

No fix can mend that. `7,950,0:1,1:23,45` is what a program writes for the account `1:23` and the reference `45`, and what a person writes who splits `1:2345` and leaves the reference out.
The file, the flags and the total are the same bytes, and both accounts may exist. The manual of 5151f1b8 promises that the first is paid, so the second is. `TestAnAmbiguousKeyOrAccountIsRefusedWithCuresThatWork` gives that very input, and requires the payment.

**Test.** `TestNoInsertedCommaChangesAPaidAmount` now also calls short rows full, with and without the total, where it gave the flag only to full rows. It failed without the fix. `TestAnAmbiguousRowIsRefusedWithCuresThatWork` and `TestAnAmbiguousKeyOrAccountIsRefusedWithCuresThatWork` give the total with the flag.

**Cost.** A program whose files have numbers beside their amounts must add `--total`. Until then they are refused whole, with that advice.
