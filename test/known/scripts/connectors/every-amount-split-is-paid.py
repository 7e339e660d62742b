#!/usr/bin/env python3
"""C2, C3: if every amount has a comma and no row has a reference, pay pays the part before the comma. The control has digits only."""
from rig import *

def main():
    with Net().start() as net:
        g = net.gateway(0)
        amounts = ["1200", "2350", "1875"] if CONTROL else ["1,200", "2,350", "1,875"]
        net.write("p.csv", "key,from,to,amount,reference\n" + "".join("2%d,0:1,1:%d,%s\n" % (i, i, a) for i, a in enumerate(amounts)))
        code = net.cli(g.url, g.token, "pay", "p.csv")[0]
        paid = 100000 - int(g.json("/v1/accounts/0:1")["balance"])
        verdict(paid == 5425 or not CONTROL and paid == 0 and code != 0, "exit %d, paid %d of 5425" % (code, paid))
judge(main)
