# After a key is lost, older messages cannot be recognised

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found by** a model that tested the ISO 20022 connector, after the project had listed the limit. A delivered recall got `RJCT` `AG09`, and an inquiry was told to send a paid payment again. A paid message stays `PDNG`, and another payment can reuse its `TxId`.

**Cause.** A key that is made from a `TxId` cannot be derived without the lost memo key, and a memo cannot be read. Both were taken for "no such payment".

**Fix.** Recalls and inquiries get `PDNG` `NARR`, with advice to name the payment by its UETR or to give `--former-key-file`.

The first test was `TestOlderMessagesGetTheirStatusesAfterAKeyIsReplaced`. The rest was thought to have no fix, until a model that checked the argument saw that the data folder can outlast the key.

| What the folder could keep | Verdict |
|---|---|
| The memo key | Every backup of the folder would read all memos, later ones too |
| That key, encrypted to the next | Validators cut the old key off when it is replaced, so its gateway may never learn the next. A stopped one learns nothing |
| An index of each transaction's plain hash and digest | It grows with the log, and needs a decryption for each entry, and its own horizon |
| The secret from which keys are derived, which decrypts nothing | Chosen: 96 bytes for each key |

**Second fix.** The folder keeps that secret, a *tagger*, for each memo key that the gateway has held. With it, a used `TxId` is found. And a memo's nonce now has a tag of the transaction, or in JSON of the text, so a retry is recognised without reading the memo.
Readers take any nonce. JSON memos change theirs only under protocol 5, so that until then a retry has the bytes that e0575b3 gave it.

**Tests.** `TestAGatewayThatKeepsItsFolderKnowsItsTransactionsAfterAKeyIsLost` and `TestATaggerRecognisesOnlyItsOwnSubjects`.

**Cost.** Whoever has a copy of the folder can confirm a guess of a `TxId`, or of a whole memo. Two texts for one entry share a nonce with a chance of 2^-48, where it was 2^-96.

**Left.** If every folder is lost with the key, a gateway knows no more than a validator does. This was thought to have no fix. *[The authority now brings taggers back](../taggers-in-escrow.md).*
What only a memo's text says needs the key too: a memo that was logged without a tag, a payee's reasons, and the details of a payment to this processor.

**Expected to fail.** `TestATxIDThatWasPaidBeforeAnyDepositOutlivesItsKey` shows a `TxId` of 537f0ad that is used again.
The authority deposits nothing, and may lose its own key. `TestATxIdWhoseTaggerIsLostForGoodIsNotPaidAgain` shows a second payment under a `TxId` whose tagger has not come back.
