# `statement --camt` exited with 0 after part of a statement

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. A gateway behind nginx died while it answered. The command printed 392 of 990 entries.

**Cause.** nginx asks in HTTP/1.0, where an answer with no length ends with its connection. The caller took any bytes.

**Fix.** The caller checks that each answer in XML is whole, for statements, reports and delivered messages, and otherwise turns to a standby. The first version refused receipts, which come the same way in JSON; `TestPayments` showed that.

**Test.** `TestXMLThatIsCutOffIsAnError`.

**Cost.** One more reading of each answer.
