"""A processor rotates its key after the validators' backups, and the fleet is restored from those. Its restarted gateway must stop
and report the second log, but validators refuse its key, so it never sees that log.

--control leaves the rotation out. --former and --amend take the two ways of "A lost rotation" in docs/recovery.md, and pass.
"""
from rig import *


def test():
    with Network() as n:
        g = n.start().gateway(0).start().up()
        pay_for(g, 1)
        for server in [*n.v, g]:
            back_up(server, n.path("backup-" + server.name))
        if not CONTROL:
            n.run("rotate-key", *g.cli())
        lost = g.pay("0:2", "1:2", 70000)
        g.stop()
        for v in n.v:
            v.stop(signal.SIGKILL)
        restore_fleet(n)
        other = n.gateway(1).start().up()
        other.pay("1:1", "0:1", 1)

        if "--former" in sys.argv:
            shell(g, 'mv processor.key rotated.key; tar -xf "$B/files.tar" processor.key', n.path("backup-" + g.name))
        if "--amend" in sys.argv:
            n.run("keygen", "processor", "p0", "--genesis", "genesis.json", "--dir", "new")
            n.amend(other, "--rekey-processor", "new/descriptor.json", wait=False)
            shell(g, 'mv processor.key rotated.key; cp -p "$B/processor-p0.key" processor.key', n.path("new"))
        g.start()
        if not until(lambda: not g.alive(), 30) or "contradicts" not in g.log():
            return False, "the gateway reports no second log: " + request(g.url + "/readyz")[2]
        if not sys.argv[2:]:
            return True, g.last()

        shutil.move(g.path("data"), g.path("aside"))
        again = g.start().up().pay("0:2", "1:2", 70000, key=lost["key"])
        n.run("rotate-key", *g.cli())
        return again.get("outcome") == "posted", "the gateway reported the second log, and on an empty folder the lost payment gave %s" % again


main(test)
