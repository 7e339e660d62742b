# `pay` reported an earlier run's rows as newly paid

Date: 2027-01-08. Commit: e0575b3. Status: current.

**Found** by a model that tested the connectors. February's payroll had January's keys. With a token that could only pay, or while the gateway restarted, the summary lacked "before this run", and nobody was paid.

**Cause.** The command dropped the error of `/v1/status`, so "could not ask" became position 0. It also believed a gateway that was behind.

**Fix.** `POST /v1/catch-up` needs only `pay`, and answers once the gateway has seen a seal that is younger than the call. The command submits nothing until it has that answer. At a gateway of e0575b3 it waits for a status that is current, and says that the count is unknown if the token may not read.
A status that is `current` was not enough, since it may be ten seconds old. Results' times were no help either: a block's time can be earlier than the submission of its entries.

**Test.** `TestRowsOfAnEarlierRunAreNeverCountedAsNew`.

**Cost.** A round or two at the start of each run. A rerun during a stall gets no results.
