# A gateway of e0575b3 pays what a newer one has rejected

Date: 2027-01-09. Commit: 2e56cfb. Status: superseded by [one verdict](../one-verdict.md).

**Found by** a model that tested the fix of [225](bug-225-rejected-and-then-paid.md). It takes two gateways of one processor, of different releases and with different directories.

**Cause.** e0575b3 does not look for a logged rejection.

**Why it is not fixed.** Only the log passes between the two. For a payment with a UETR and no `TxId`, e0575b3 reads one thing there: whether that UETR is taken.
So the newer gateway could stop it only by taking the UETR. A key is logged once, and a payment's key is its UETR, so the corrected payment could then not have it.
The guide promises that `AC01` spends no identifier, and programs rely on that. Answering `PDNG` would leave every payment to an unlisted bank open for ever.

The bug ends when a processor's last gateway is upgraded.

**Test.** `test/known/scripts/promises/known-414-older-gateway-pays-a-rejected-payment.py`, which is expected to fail.

**Tried.** A model that checked this argument saw that a payment with a deadline could stay `PDNG` until that has passed. An attempt, whose code was not kept, did so before protocol 5, and ran beside the real e0575b3.
A payment with `AccptncDtTm` got `AC01` once its time limit had passed, and its copy then got `TM01` at the older gateway. One without was still `PDNG` after 44 s, and would be for ever, since each copy's limit starts afresh.
Waiting only for the first kind was not kept. It leaves the finder's case as it is. And on every network before protocol 5, with or without an older gateway, a sender would learn of a wrong bank only when it is too late to correct that payment.
Protocol 5 shuts e0575b3 out.
