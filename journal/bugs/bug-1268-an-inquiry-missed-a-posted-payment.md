# 1268: an inquiry said that a posted payment was not in the log

Date: 2027-01-10. Commit: 20c686d4. Status: current.

**Found by** a model that tested the core under recorded load. 5151f1b8 has it too.

**How it showed.** A gateway with a slow disk gave a balance that had a credit. A pacs.028 for that credit then got `PDNG` `AG09`, with advice to send the payment again. No money moved wrongly.

**Cause.** The inquiry looked in the history, which lagged. When the wait for it ended, the status of that first look stayed.

**Fix.** It says that no payment fits only if the history has all that the gateway has told of. Otherwise the status is a plain `PDNG`.

**Cost.** At such a gateway, an inquiry can take 2 s more than its wait.

**Test.** `TestAnInquiryDoesNotCallAPaymentMissingThatTheHistoryHasYetToGet`.
