#!/usr/bin/env python3
"""docs/processors.md: a command that writes tells you which key to repeat. Its output goes to a full disk. --control has room."""
import sys
sys.dont_write_bytecode = True
from rig import *


def test():
    with Network() as n:
        n.start()
        ca, g = n.gateway(65535).start().up(), n.gateway(0).start().up()
        bad, seen = False, []
        for via, words, account in ((ca, ["issue", "0:5", "1000"], "0:5"), (g, ["transfer", "0:1", "0:6", "1000"], "0:6")):
            with open(n.path("out.txt") if CONTROL else "/dev/full", "w") as out:
                first = subprocess.run([NEW, *words, *via.cli()], stdout=out, stderr=subprocess.PIPE, text=True)
            if first.returncode:  # the operator makes room and repeats it, with the key if it was told one
                key = re.search(r"[0-9a-f]{8}-[0-9a-f-]{27}", first.stderr)
                n.run(*words, *via.cli(), *(["--key", key[0]] if key else []))
            at = g.pay("0:2", "1:2", 1)["position"]
            got = int(g.json("/v1/balances?accounts=%s&min_position=%d" % (account, at))["balances"][0]["balance"]) - 100000
            bad |= got != 1000
            seen.append("%s: exit %d, %r; %s got %d." % (words[0], first.returncode, first.stderr.strip(), account, got))
        return not bad, " ".join(seen)


main(test)
