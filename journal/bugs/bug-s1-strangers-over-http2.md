# S1: a stranger stopped payments at a gateway with TLS

Date: 2027-01-05. Commit: 0305e46. Status: current.

**How it showed.** Without a token, 140 connections asked for `/openapi.json` 250 times each, and read no answer. Every payment then got 429.
Independent reviews of security and of the gateway found it.

**Cause.** TLS turned HTTP/2 on, so the bound on strangers' connections did not bound their requests. Those took the same places as payments.

**Fix.** A gateway serves only HTTP/1. Requests no longer have a pool that strangers share: each has its connection, and strangers' connections
have a room of their own (`gateway/admission/gate.go`). `/metrics` is gathered for one caller at a time and is not compressed, since a compressor
would be held for as long as its answer is unread. That last part comes from reading, and no test shows it.

In HTTP/1 a stranger could still send heads of 13,000 short lines, and 1,000 connections took 1.1 GB. A head now has about 256 lines at most (`gateway/server/heads.go`).

**Tests.** `TestStrangersCannotMultiplyTheirHeadsInMemory`, which failed before, and
`TestAStrangerCannotStopPaymentsOverHTTP2`, on real processes. Before the fix the stranger held 35,000 requests, and the payment was refused.

**Cost.** A client or proxy that insists on HTTP/2 is refused, and concurrent requests need a connection each. Failed TLS handshakes are no longer logged or explained. A stranger can still use a
gateway's processor for TLS handshakes, and hold up to 64 KiB of headers on each of 4,096 connections.

**Tried by another.** Its tests and the black-box scenario of tokens were run again. The count of lines was read against pipelined requests, bodies that come with their heads, and trailers. Nothing broke.
