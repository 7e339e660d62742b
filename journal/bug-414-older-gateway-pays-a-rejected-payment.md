# A gateway of e0575b3 pays what a newer one has rejected

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** a model that tested the fix of [225](bug-225-rejected-and-then-paid.md). It takes two gateways of one processor, of different releases and with different directories.

**Cause.** e0575b3 does not look for a logged rejection.

**Why it is not fixed.** Only the log passes between the two. For a payment with a UETR and no `TxId`, e0575b3 reads one thing there: whether that UETR is taken.
So the newer gateway could stop it only by taking the UETR. A key is logged once, and a payment's key is its UETR, so the corrected payment could then not have it.
The guide promises that `AC01` spends no identifier, and programs rely on that. Answering `PDNG` would leave every payment to an unlisted bank open for ever.

The bug ends when a processor's last gateway is upgraded.

**Test.** `test/known/scripts/promises/known-414-older-gateway-pays-a-rejected-payment.py`, which is expected to fail.

**Checked by a model that did not write it.** The argument holds for a payment with no deadline. One with a deadline could stay `PDNG` until a later header is sealed. That is untried. Protocol 5 shuts e0575b3 out.
