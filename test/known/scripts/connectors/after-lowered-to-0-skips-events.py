#!/usr/bin/env python3
"""C7: an after that was too high is lowered to 0 once the log has passed it, and nothing is sent. The control lowers it to 1."""
from rig import *

def main():
    url, got = receiver()
    with Net().start() as net:
        g = net.gateway(0, "--webhook-file", net.webhook("hooks.toml", url, "after = 500"))
        due = set(pay_many(g, 600)) - {1}
        if until(lambda: max(due) in got, 15) is None:
            cannot("nothing was delivered")
        time.sleep(0.5)
        net.stop(g.process)
        net.webhook("hooks.toml", url, "after = %d" % (1 if CONTROL else 0))
        net.launch(g)
        due |= set(pay_many(g, 10))
        if until(lambda: max(due) in got, 15) is None:
            cannot("nothing was delivered after the restart")
        verdict(due <= got, "the receiver has %d of %d events" % (len(due & got), len(due)))
judge(main)
