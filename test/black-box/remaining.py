"""The requests and faults behind bugs that are still open. Each first tries the case without its trigger, which must pass."""
import contextlib
import json
import os
import shutil
import socket
import subprocess
import time
from urllib.parse import urlsplit

from more import LIGHT, Operator, dismiss, rekey
from net import Process, fetch, now, until
from scenarios import bench, each, scenario


@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def stranded(r):
    """H5v: all founders but one get new keys. That one loses its disk, and then its `roster_file` too."""
    s, v = Operator(r), r.all[0]
    with r.fault("re-key three of four, and wipe the fourth", "O7", "O2"):
        each(r.all[1:], lambda other: rekey(s, other))
        v.command.append("--set=roster_file=" + (note := s.path("noted.json")))
        v.kill()
        v.start()
        assert until(lambda: os.path.exists(note), 30), "it noted no roster"
        v.wipe()
    with r.fault("wipe it again, with its roster_file", "O7"):
        v.wipe()
        os.remove(note)
        v.start()
        s.note(f"without an anchor, it {'waits' if s.net.all_vote(10) is None else 'votes'}")
        v.kill()
        done = s.net.tool("anchor", "--genesis", s.net.genesis_file, "--status", s.status_port(), "--out", note)
        v.start()
        s.claim("O2", s.net.all_vote(60) is not None, f"given an anchor as the guide says, it votes within 60 s: {done.stderr[-200:]}")


@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def only_thief(r):
    """W8c: as `retired`, but the one founder that has kept its key is then down, which a fleet of four tolerates."""
    s, net, ghosts = Operator(r), r.net, []
    with r.fault("copy the validators' disks", "O4"):
        each(r.all, Process.kill)
        each(r.all, Process.backup)
    for v in r.all[1:]:
        http = f"127.0.0.1:{net.free_port()}"
        genesis = shutil.copy(os.path.join(net.dir, "genesis.json"), v.data + ".genesis.json")  # away from the true anchor
        ghosts.append(Process(net, "former-" + v.name, dict(command=v.command + [f"--set=genesis={genesis}", f"--set=data_dir={v.data}.old", f"--set=roster_file={v.data}.roster.json", f"--set=http={http}"],
                                                           data_dir=v.data + ".old", status_url=f"http://{http}/status", env=["GOMAXPROCS=1"])))
        net.processes.remove(ghosts[-1])
    with r.fault("re-key three of four, whose old keys then seal another log", "O7", "B8"):
        each(r.all[1:], lambda v: rekey(s, v))
        each(ghosts, lambda v: v.start("--trust-journal"))  # or copies do not vote
        try:
            assert until(lambda: all((v.status() or {}).get("voting") for v in ghosts), 30), "the old keys did not start"
            fresh = net.standby(s.c.of[4][0], "fresh")
            for founder in ("up", "down"):  # the judge looks for each answer in the true log
                fresh.wipe()
                if founder == "down":
                    r.all[0].kill()
                fresh.start()
                s.note(f"with the honest founder {founder}, a gateway with an empty folder answered {s.answer(fresh, [s.transfer(4, 64, 3, 1)], 20)}")
            dismiss(r, fresh)
        finally:
            each(ghosts, Process.kill)


@scenario(epoch="60s", bare=["--processors", 2, "--gateways", 2, "--accounts", 200], shape="1x4")
def receipts(r):
    """S4c: one token keeps asking for a receipt in a large block, on 8 connections and then on 64. Another asks for a small one."""
    g, keys = r.net.gateways[1], iter(range(1, 10 ** 6))
    for v in r.all:
        v.kill()
        v.command.append("--set=history_mib=16")
    each(r.all, Process.start)
    assert r.net.all_vote(30) is not None, "the validators did not resume"

    def pay(n):
        body = json.dumps({"transfers": [{"key": str(next(keys)), "from": f"1:{i % 100}", "to": f"1:{(i + 1) % 100}", "amount": "1", "reference": "x" * 60} for i in range(n)]})
        text = until(lambda: (a := fetch(g.url + "/v1/transfers?wait=30s", "POST", body, g.token, 40))[0] == 200 and "pending" not in a[2] and a[2], 60)
        return json.loads(text)["results"][n // 2]["position"]
    small, large, *_ = [pay(n) for n in [1, 16000] + [1] * 20]
    token = r.net.tool("token", "add", "greedy", "--scopes", "read", "--token-file", g.flag("--token-file")).stdout.strip()
    assert until(lambda: fetch(g.url + "/v1/status", token=token)[0] == 200, 10), "the token does not work"

    def ask(end):
        while now() < end:
            fetch(f"{g.url}/v1/receipts/{large}?wait=2m", token=token, timeout=40)
            time.sleep(0.001)
    for connections, seconds in ((8, 20), (64, 40)):
        with r.span("fault", name=f"{connections} connections ask for a receipt in a large block", ids=["G13"]):
            end, got = now() + seconds, []
            flood = [r.record.spawn(ask, end) for _ in range(connections)]
            while now() < end:
                time.sleep(1)
                got.append(fetch(f"{g.url}/v1/receipts/{small}", token=g.token, timeout=20)[0])
            each(flood, lambda t: t.join())
        r.record.write("note", what=(say := f"beside {connections} connections of one token, another's receipt got {got}"))
        for promise in ("G13", "P11"):
            r.record.claim(promise, set(got) == {200}, say)


@scenario(shape="1x4", rate=LIGHT)
def stalled_uploads(r):
    """A sender freezes in the middle of 120 requests, and then of 128. Another with the same token sends one transfer."""
    s, g = Operator(r), r.net.standby(r.clients.of[4][0], "apart")
    g.start()
    assert until(lambda: fetch(g.url + "/readyz")[0] == 200, 30), "the gateway did not start"
    for n in (120, 128):
        with r.fault(f"{n} uploads stall"), contextlib.ExitStack() as stalled:
            for _ in range(n):
                c = stalled.enter_context(socket.create_connection(("127.0.0.1", urlsplit(g.url).port)))
                c.sendall(f'POST /v1/transfers HTTP/1.1\r\nHost: g\r\nAuthorization: Bearer {g.token}\r\nContent-Length: 200\r\n\r\n{{"transfers":['.encode())
            time.sleep(1)
            t0, answer = now(), r.clients.post(g, "transfers", [s.transfer(4, 64, 3, 1)], wait=1)  # the judge holds it to its wait
            s.note(f"beside {n} stalled uploads, a transfer with a wait of 1 s got {answer or 'no answer'} in {now() - t0:.1f} s")
    dismiss(r, g)


@scenario(epoch="900s", bare=["--processors", 8, "--accounts", 800000])
def uplinks(r):
    """H2u: uplinks are narrowed until the busiest is a third full, and then half. Each time a stall of 3 s leaves a backlog. It needs root and tc."""
    if not r.net.isolated:
        return print("   skipped: it needs root, unshare, ip and nft")
    tc = lambda text: subprocess.run(["tc", *text.split()], check=True, capture_output=True, text=True).stdout
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500".split(), check=True)
    tc("qdisc add dev lo root handle 1: htb")
    r.after.append(lambda: (tc("qdisc del dev lo root"), subprocess.run("ip link set lo mtu 65536 gso_max_size 65536".split())))

    def narrow(verb, rate):
        for v in r.all:
            tc(f"class {verb} dev lo parent 1: classid 1:{v.id + 1} htb rate {int(rate)}bps burst 15k cburst 15k quantum 1500")

    def sent():
        return [int(tc(f"-s class show dev lo classid 1:{v.id + 1}").split("Sent ")[1].split()[0]) for v in r.all]
    narrow("add", 1e9)
    for v in r.all:
        r.net.nft(f"add rule inet check out meta skgid {v.group} tcp sport != {v.url.split(':')[2].split('/')[0]} meta priority set 1:{v.id + 1}")
    start = int(now()) + 6
    at = lambda t: time.sleep(max(0, start + t - now()))

    def faults():
        at(5)
        before = sent()
        at(15)
        busiest = max(b - a for a, b in zip(before, sent())) / 10
        r.record.write("note", what=f"the busiest validator sent {busiest / 1e3:.0f} KB a second")
        for t, times in ((15, 3), (70, 2)):
            at(t)
            narrow("change", busiest * times)
            at(t + 10)
            each(r.all, Process.pause)
            time.sleep(3)
            each(r.all, Process.resume)
    result = bench(r, "narrow uplinks, and two stalls", ["B9"], 20000, 125, 60, faults, "--start-at", str(start), "--range", "5s..14s,16s..23s,58s..67s,71s..78s,113s..122s")
    wide, *waits = (min(x["max_ms"], 1e9) / 1000 for x in result["ranges"])
    say = "the longest waits were {:.1f} s on wide links; at a third, {:.1f} s before the stall and {:.1f} s from 30 s after it; at half, {:.1f} s and {:.1f} s".format(wide, *waits)
    r.record.write("note", what=say)
    if wide <= 1.5:  # otherwise the load was beyond capacity. G7 says nothing of a half
        r.record.claim("G7", waits[1] <= 3.2, say)
