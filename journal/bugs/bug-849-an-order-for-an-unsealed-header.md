# 849: operators could order a header that nobody had sealed

Date: 2027-01-10. Commit: 5151f1b8. Status: current.

**How it showed.** A model that followed other testers' leads put a proxy before one status port, which made up a header. Every command took it, and the log stayed stopped.

**Cause.** `amend propose --restart` verified the amendments, and took the header on the port's word.

**Fix.** `/plan` has the last header with its seal. The order is derived from that, the proposal carries it, and every review verifies it: `propose`, `show`, `approve` and `order`.

**Test.** `TestAnOrderNamesOnlyAHeaderWhoseSealVerifies`.

**Cost.** The validator that is asked, and every approver, need this release.

**Still open.** A liar can show a true seal whose block it will not serve. The guide has operators wait until the validators show one height. `TestAnOrderBeginsThoughItsLastBlockIsWithheld` is expected to fail.
