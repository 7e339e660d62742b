# 829: a gateway that was cut off called a paid message invalid

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested earlier testers' leads. A payment was made through the standby. A copy with a faulty header got `invalid_message` from the main gateway, which was cut off.

**Cause.** If the catch-up, the look-up or the search failed, the refusal stood, as if the log had nothing.

**Fix.** It stands only after a catch-up, and once every transaction's keys have been looked up. Otherwise the answer is 503.

**Test.** `TestAGatewayThatIsCutOffCallsNoMessageInvalid`.

**Cost.** A message with a faulty header gets 503 while the log is stalled, and a faulty copy of a logged one waits for a seal.
