# 1202: an inquiry took a TxId for free while its tagger was still to come

Date: 2027-01-10. Commit: 127d855b. Status: current.

**Found by** a model that read the fix of [1141](bug-1141-an-inquiry-hid-a-paid-txid.md), as a lead. An inquiry gave a rejected UETR and a paid `TxId`, and got `RJCT AM05`. After the processor had lost its key, the same got `RJCT AM04`, which says that nothing is paid, until the tagger was back.

**Cause.** The look-up of the `TxId` said that it could not tell, and that counted as finding nothing. An inquiry with only a UETR also asked for the taggers, which it does not need.

**Fix.** Such an inquiry is `PDNG` for as long as a payment with both identifiers would get 503. One with only a UETR asks for no tagger.

**Test.** `TestAnInquiryDoesNotTakeATxIdForFreeWhileItsTaggerIsToCome` runs real processes, and fails without it.

**Cost.** Until a deposited tagger is back, the rejection is told only to an inquiry by the UETR alone.
