# The gateway's packages

Date: 2027-01-08. Commit: 648fb4a. Status: current.

**Problem.** One type had 89 methods in 21 files, for HTTP, admission, ISO 20022, returns and rotation. Its eight limits for a token were built four ways.

**Choice.** Eleven packages, whose order `test/layers` checks; ARCHITECTURE.md lists them. Each service embeds one `view.View`, which reads and submits nothing.
Narrow interfaces for each service were the other option. Each would have had one implementation, and named most of the view.

**Limits.** One table in `admission/limits.go` gives each resource a bound for one token, or one for all, of which a token may hold as much as remains free.
Six are taken and given back through `Share`. The client counts receipts and the backlog, since only it knows when a receipt is asked for or an entry is answered.
The share owns those two, and hands them over in one place. Folding them in would have broken `WithReceiptLine` and `WithBacklog`, with no gain to their users.
