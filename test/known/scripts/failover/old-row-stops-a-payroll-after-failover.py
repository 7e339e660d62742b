#!/usr/bin/env python3
"""C14; rest of 420 ("let no doubted key hold up other payments"). Both gateways have a horizon. One row in 200 has an old key. The first gateway is killed
during the run, and the standby is healthy. Requests under way have `arrived`, so Offer turns forgotten into pending, and their spans hold the whole window.
--restart: the standby does not run at all, and the first gateway is killed and restarted. --control: no old rows."""
from rig import *
def main():
    with Net().start() as n:
        H = ("--horizon", "5s", "--keep-undated", "--save-every", "1s")
        first = n.gateway(0, *H)
        standby = n.standby(first, "--standby", *H)
        await_forgetting(first, first, standby)
        restart = "--restart" in sys.argv
        restart and n.stop(standby.process)
        rows = [(uuid.uuid4(), "0:7", "1:7", 1) if i % 200 else (uuid.uuid4() if CONTROL else dated_key(time.time() - 3600), "0:8", "1:8", 1) for i in range(100000)]
        p = n.begin(first.url + "," + standby.url, first.token, "pay", n.table("p.csv", rows))
        paid = lambda g: 100000 - int(g.json("/v1/accounts/0:7")["balance"])
        until(lambda: paid(first) > 0, 30, 0.001)
        n.stop(first.process, signal.SIGKILL)
        restart and n.launch(first)
        out, err = p.communicate(timeout=150)
        got = paid(first if restart else standby)
        verdict(got == 99500, "paid %d of 99500; %r %r" % (got, out, err[-160:]))
judge(main)
