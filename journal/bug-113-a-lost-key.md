# After a key is lost, older messages cannot be recognised

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the ISO 20022 connector, after the project had listed the limit. A delivered recall got `RJCT` `AG09`, and an inquiry was told to send a paid payment again. A paid message stays `PDNG`, and another payment can reuse its `TxId`.

**Cause.** A key that is made from a `TxId` cannot be derived without the lost memo key, and a memo cannot be read. Both were taken for "no such payment".

**Fix.** Recalls and inquiries get `PDNG` `NARR`, with advice to name the payment by its UETR or to give `--former-key-file`.

The rest is not mended. A gateway without the former key knows no more of the old entries than a validator does. If it could tell whether a `TxId` was used, or whether a message is the logged one, a validator could confirm a guess of either, which protocol 4 promises that it cannot. Only a copy of the secret helps, and that is `--former-key-file`.

**Test.** `TestOlderMessagesGetTheirStatusesAfterAKeyIsReplaced`.

**Cost.** Without the former key, a recall that names an unknown payment by only its `TxId` stays `PDNG`.

**Checked by a model that did not write it.** The argument holds only if the data folder is lost too. A private index there of each transaction's plain hash, digest and position would outlast the key. That is untried.
