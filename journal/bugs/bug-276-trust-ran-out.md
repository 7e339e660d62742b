# 276: trust ran out in programs that were connected, or had a new anchor

Date: 2027-01-09. Commit: 2e56cfb. Status: current.

**Found by** models that tested the operators' tools and followed up leads.

| How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| A gateway exited while it read a long log | Only the block that it had reached renewed its trust | It also verifies a validator's last header, whenever the trust ages | `TestAWriterThatReadsOldBlocksGetsRecentHeaders` |
| A console gave 502 beside a new anchor | It read anchors only at its start | It reads them again while its trust has expired | `TestAnExpiredConsoleTakesUpANewAnchor` |
| A vouched validator exited at an amendment that it had missed | The new roster brought its old date | A block never sets the date back, as was so at a start already | `TestAnOldAmendmentDoesNotEndAVouchedValidatorsTrust` |

**What is left.** A later roster's header renews the trust only if no key has left since the roster that the gateway knows. If one leaves while it learns, it has one trust period to come to that amendment.

**Cost.** While a client reads old blocks, a few more questions each hour.
