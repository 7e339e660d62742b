#!/usr/bin/env python3
"""I1, I4, bug 416 for pacs.002: answers have no fence. A payee's acceptance waits at its cut-off gateway. The same transaction, with a wrong OrgnlNbOfTxs in its
group's header, gets RJCT FF01 at the standby, so the payee credits nobody. The link heals and the payment is settled. --control: no copy waits."""
from banks import *
with Banks().start() as n:
    link = Link(n)
    a, p, q = n.bank(0), n.bank(1, *link.flags), n.bank(1, "--standby", name="q")
    h = hold(a, pacs008(tx("0:5", "1:5", 500, fresh()))); time.sleep(1); link.cut()
    good = pacs002(named(position=h))
    waiting = CONTROL or send(p, good, "300ms")
    told = send(q, good.replace("<TxInfAndSts>", el("OrgnlGrpInfAndSts", el("OrgnlMsgId", "TIDEWATER-%d" % h) + el("OrgnlMsgNmId", "pacs.008.001.08") + el("OrgnlNbOfTxs", 7)) + "<TxInfAndSts>"))
    link.up = True; time.sleep(6)
    end = send(a, pacs028(named(position=h)))
    verdict(not (told.status == "RJCT" and end.status == "ACSC"), "first gateway %s; standby %r; the payment is then %s" % (waiting, told, end))
