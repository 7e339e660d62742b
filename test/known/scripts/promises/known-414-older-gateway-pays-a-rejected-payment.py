#!/usr/bin/env python3
"""I1: RJCT is final. A gateway whose directory lacks a bank rejects a payment, and one of e0575b3 that lists it gets a copy. In the control both are new."""
from common import *
ROOT = HERE + "/../../../.."


class Mixed(Net):
    def run(self, *args, **more):
        """Builds e0575b3 when genesis is to be made, and lets it choose the protocol."""
        if args[0] != "genesis": return super().run(*args, **more)
        source = subprocess.run(["git", "archive", "e0575b3"], capture_output=True, cwd=ROOT)
        if source.returncode: cannot("this checkout lacks e0575b3")
        os.mkdir(self.path("old"))
        subprocess.run(["tar", "-xC", self.path("old")], input=source.stdout, check=True)
        subprocess.run(["go", "build", "-C", self.path("old"), "-buildvcs=false", "-trimpath", "./cmd/tidewater"], check=True)
        return self.cli(*args, binary=self.path("old/tidewater")).stdout


with Mixed().start() as n:
    n.write("short.csv", "bic,account\nHARBNL2A,0:90\n")
    n.write("whole.csv", "bic,account\nHARBNL2A,0:90\nQUAYIE2D,1:90\n")
    new, old = n.gateway(0, "--directory", "short.csv"), n.gateway(0, "--standby", "--directory", "whole.csv", name="second", start=False)
    old.args[0] = BINARY if CONTROL else n.path("old/tidewater")
    n.launch(old)
    accept_all(n.gateway(1, "--directory", "whole.csv"))
    message = open(ROOT + "/docs/pacs.008.routed.xml").read()
    first, second = send(new, message)[:9], send(old, message)[:9]
    if first != "RJCT AC01": cannot("the first got " + first)
    verdict(second == first, "the payment got %s, and its copy at the older gateway %s" % (first, second))
