# 1490: a UETR that got RJCT beside a malformed TxId was paid later

Date: 2027-01-10. Commit: be49c5a3. Status: current.

**Found by** a model that [compared the manual's pages](../nineteen-contradictions.md), and tried what they said on real processes. 5151f1b8 has it too.

**How it showed.** A payment had a sound UETR and a `TxId` of over 35 characters. It got `RJCT` `FF01`, and a later payment under that UETR was taken. The same held for a sound `TxId` beside a malformed UETR.
If the sound one had been paid already, the answer was `FF01` too, where only `AM05` warns that it may be paid.

**Cause.** A fault in either identifier left the transaction without any name, so it was rejected without a look at the log. [825](bug-825-a-rejected-uetr-was-paid-later.md) had mended only the case of two sound ones.

**Fix.** The sound one names it. Returns, recalls and their answers have one identifier each, and a row of a pain.001 with a sound UETR was named by that already.

**Test.** `TestAMalformedIdentifierLeavesTheOtherOneVerdict` draws the identifiers, and which are spoilt. It fails without the fix.

**Cost.** Such a rejection is logged, so it is `PDNG` while the log is stalled. A bank that corrects only the malformed identifier gets `FF01` again, and must replace the other too. The time was not measured.
