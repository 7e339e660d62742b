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
