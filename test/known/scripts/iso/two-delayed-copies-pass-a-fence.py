#!/usr/bin/env python3
"""I1, bug 416. Two copies of a sound payment are delayed on their way, and the same transaction gets RJCT under a header that has no zone. The copies then
arrive, one after the other's answer, just as a corrected message and its retry would. --control: only one copy was delayed."""
from banks import *
from datetime import timedelta, timezone
with Banks().start() as n:
    a = n.bank(0)
    net.accept_all(n.bank(1))
    local = now().astimezone(timezone(timedelta(hours=1))).isoformat(timespec="seconds")
    faulty = pacs008(tx("0:1", "1:1", 5, fresh()).replace("<ChrgBr>", el("AccptncDtTm", local[:19]) + "<ChrgBr>"))
    delayed = [re.sub("<CreDtTm>[^<]*", "<CreDtTm>" + local, faulty)] * (1 if CONTROL else 2)
    told = send(a, faulty)
    told.status == "RJCT" or cannot("the faulty one got %s" % told)
    later = [str(send(a, copy)) for copy in delayed]
    verdict("ACSC" not in later, "after %s, the delayed copies got %s" % (told, later))
