# 682: verify took shared receipts in several encodings

Date: 2027-01-09. Commit: d79a3ef. Status: current.

**Found by** a model that checked every promise. Nothing false verified.

**How it showed.** `tidewater verify` accepted the shared form with a field of zero left out, or null. It refuses that in a whole receipt.

**Cause.** Only a whole receipt was encoded again and compared.

**Fix.** `verify` does that for the shared form too.

**Test.** `TestSharedReceiptsHaveOneEncoding` failed without it.

**Not changed.** A repeated block or group is still accepted. It is another list, and not another encoding, and all of it is verified. Gateways themselves can give a group twice, as for two old receipts of one run, so refusing repeats would refuse answers that users have kept. The page of formats now says so.
