#!/usr/bin/env python3
"""S2, bug 304. The gateway has no link to any validator from 12 s before the
transfer comes until 2.5 s after its token is revoked, so nothing has left it.
  (default)  a plain transfer at the gateway that holds the generation: it is signed into a bundle at once, which is first sent after the revocation.
--control: at a standby, with one token."""
from banks import *
import copy
with Banks().start() as n:
    link = Link(n)
    a = n.bank(0, *link.flags, *["--standby"] * (CONTROL))
    def token(name):
        g = copy.copy(a); g.token = n.run("token", "add", name, "--scopes", "read,pay", "--token-file", "g0.grants"); return g
    t1, t2 = token("t1"), token("t2")
    CONTROL or a.pay("0:2", "0:3", 1)
    link.cut(); time.sleep(12)
    key = fresh()
    t1.pay("0:10", "1:1", 5000, "200ms", key=key)["status"] == "pending" or cannot("not pending")
    for t in ("t1", "t2"): n.run("token", "revoke", t, "--token-file", "g0.grants")
    time.sleep(2.5)
    t1.call("/v1/status")[0] == t2.call("/v1/status")[0] == 401 or cannot("not revoked")
    link.up = True
    a.pay("0:2", "0:3", 1, "30s")["status"] == "committed" or cannot("no recovery")
    time.sleep(3)
    paid = int(a.json("/v1/accounts/0:10")["balance"]) == 95000
    verdict(not paid, "the revoked token's 50.00 is paid: %s" % paid)
