# The access log and mutual TLS

Date: 2027-01-08. Commit: 38d1013. Status: current.

**Problem.** Neither a payment nor a wrong token left a line, so nobody could tell which token had paid. A stolen token was enough to pay.

**Keys are written before they are submitted.** The usual line at a request's end is missing for just the payments that were under way at a kill.
The sink of the other logs drops lines when its reader is slow, so it would not do either. A submission therefore waits for its line, and is refused if that fails.
That makes a full disk an outage, so strangers' lines are rationed. Lines are not synced, which would put a disk's delay into every payment.

**Secrets.** Only chosen fields are written. A query is written only once the call has taken it, since any unknown parameter is refused. What looks like a token is masked.

**Certificates are judged for each request.** The handshake only proves that the caller holds the key. Verifying there was the other option, and is one line. But
probes, which have no certificate, would fail; a connection would outlive its certificate and its authority; and a caller would get a TLS alert with no reason.
The result is kept for the connection until the chain expires or the authorities change.
Sessions are not resumed under mutual TLS: a resumed one keeps its first certificate, and would lock out a caller that has renewed.

**Cost.** Transfers for each second of the gateway's CPU, in three alternating runs of 3 to 4 s on two cores of a busy machine. With TLS, the single ones include 1,000 handshakes.

| | Single, on 1,000 connections | 16,384 in a request |
|---|---|---|
| Neither | 8,300; 6,200; 7,600 | 220,000; 212,000; 244,000 |
| The access log | 7,200; 6,100; 6,100 | 212,000; 198,000; 204,000 |
| Mutual TLS | 5,400; 6,900; 3,700 | 157,000; 235,000; 192,000 |
