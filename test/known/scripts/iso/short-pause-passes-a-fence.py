#!/usr/bin/env python3
"""I1, bug 416 after 3e800d3c; iso20022.md: a copy "that waits at another gateway does not take effect after a RJCT". The gateway is paused for less than
pauseAfter (1 s). Sound copies lie in its sockets, the standby says RJCT, and only then does it go on. Up to 25 pauses. --control: each lasts 1.6 s."""
from banks import *
from datetime import timedelta, timezone
with Banks().start() as n:
    a, b, payee = n.bank(0), n.bank(0, "--standby", name="b"), n.bank(1)
    net.accept_all(payee)
    bad = total = 0
    for turn in range(12 if CONTROL else 25):
        if bad: break
        b.pay("0:2", "0:3", 1)
        local = now().astimezone(timezone(timedelta(hours=1))).isoformat(timespec="seconds")
        txs = [tx("0:1", "1:1", 5, fresh()).replace("<ChrgBr>", el("AccptncDtTm", local[:19]) + "<ChrgBr>") for _ in range(50)]
        a.process.send_signal(signal.SIGSTOP); began = time.time()
        first = [background(send, a, re.sub("<CreDtTm>[^<]*", "<CreDtTm>" + local, pacs008(t)), "10s") for t in txs]
        time.sleep(1.5 if CONTROL else .1)
        told = send_all(b, pacs008(*txs), "5s")
        a.process.send_signal(signal.SIGCONT); took = time.time() - began
        first = [f() for f in first]
        bad += sum(t.status == "RJCT" and f.status == "ACSC" for t, f in zip(told, first)); total += len(txs)
        print("%.2f s" % took, set(map(str, told)), set(map(str, first)), flush=True)
    verdict(not bad, "%d of %d were rejected and then paid" % (bad, total))
