# A paid message was rejected when only its layout differed

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that checked a record of clients' requests. A copy without the line break inside an empty element got `AM05`.

**Cause.** The digest counts the space around texts.

**Fix.** A second digest leaves that space out, and a copy may match either. The memo keeps it only if it differs, where older gateways skip it. The first digest is unchanged, so that releases know each other's payments.

**Test.** `TestWhatTellsOneTransactionOfAFileFromAnother`.

**Cost.** 26 bytes of such a memo. If an older release logged a copy with such space, or the memo has no room, only the same layout matches.
