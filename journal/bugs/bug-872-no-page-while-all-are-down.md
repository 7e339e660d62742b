# 872: nothing paged an operator whose validators were all down

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**Found by** a model that tested other testers' leads.

**How it showed.** An operator's two validators of four were killed, and the log stopped. After four minutes its Prometheus had only a ticket.

**Cause.** `LogStalled` wants two samples of the height that agree, and a dead validator gives none.

**Fix.** It also fires when every validator has failed all its scrapes of 40 s, and at least three. So two missed scrapes still page nobody.

**Test.** Two cases in `deploy/prometheus/alerts_test.yml` failed without the fix.

**Cost.** An operator with one validator is paged if that is down for a minute, also on purpose.
