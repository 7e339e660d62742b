"""Faults of clocks, links and power, alone and together, under the kinds of request that the usual clients never send."""
import contextlib
import fcntl
import json
import os
import platform
import re
import signal
import struct
import subprocess
import time

from clients import HOT, QUIET, dated_key, stamp
from more import LIGHT, Operator, set_flag
from net import Process, fetch, now, until
from scenarios import bench, each, power_cut, scenario

AUTHORITY = 65535


class Wider:
    """Issues and redemptions, accounts with profiles and their money, the longest chains, memos, and holds that lapse in thousands."""

    def __init__(self, r):
        self.r, self.c, net = r, r.clients, r.net
        main = Process(net, f"gateway-{AUTHORITY}", net.dev["authority"])
        self.authority = [main, net.standby(main, "b")]
        net.gateways.remove(self.authority[1])
        self.c.of[AUTHORITY], self.c.writer[AUTHORITY], self.c.high[AUTHORITY] = self.authority, main, 0
        self.opened = {p: [] for p in range(3)}
        each(self.authority, Process.start)
        self.c.spawn(self.govern)
        for p in range(3):
            self.c.spawn(self.pay, p)
            self.c.spawn(self.read, p)

    def account(self, rng, p):
        return rng.choice(self.opened[p][-rng.choice([5, 10 ** 6]):]) if self.opened[p] and rng.random() < 0.7 else f"{p}:{rng.randrange(HOT)}"

    def govern(self):
        c, rng, sent = self.c, self.c.rng("govern"), []
        while c.working:
            time.sleep(rng.random() * 0.4)
            dice, x = rng.random(), {"key": dated_key(rng, now())}
            account = self.account(rng, rng.randrange(3))
            if dice < 0.5:
                sent.append(("issues", [x | {"to": account, "amount": str(rng.choice([1, 900, 10 ** 12]))}]))
            elif dice < 0.65:
                sent.append(("redemptions", [x | {"amount": str(rng.choice([1, 40, 10 ** 15]))}]))
            elif dice < 0.8 or not sent:
                sent.append(("embargoes", [x | {"account": account, "frozen": rng.random() < 0.3}]))
            c.settle(AUTHORITY, *(sent[-1] if dice < 0.8 else rng.choice(sent)), rng)
            c.call(rng.choice(self.authority), "balance", f"/v1/accounts/{AUTHORITY}:0", wait=1)

    def pay(self, p):
        c, rng, sent = self.c, self.c.rng("wider", p), []
        while c.working:
            time.sleep(rng.random() * 0.6)
            dice = rng.random()

            def transfer(**more):
                source = self.account(rng, p)
                while (to := f"{AUTHORITY}:0" if rng.random() < 0.1 else self.account(rng, rng.randrange(3))) == source:
                    pass
                return {"key": c.key(p, rng), "from": source, "to": to, "amount": str(rng.choice([1, 30, 10 ** 11])), **more}
            if dice < 0.3:
                op, items = "accounts", [{"key": c.key(p, rng), "profile": rng.randbytes(rng.choice([0, 3, 128])).hex()} for _ in range(rng.choice([1, 5, 60]))]
            elif dice < 0.33:
                op, items = "transfers", [{"key": c.key(p, rng), "from": f"{p}:{100 + n}", "to": f"3:{n}", "amount": "1", "linked": n < 255} for n in range(256)]
                items[rng.randrange(256)]["amount"] = rng.choice(["1", "5000"])
            elif dice < 0.45:
                op, items = "transfers", [transfer(memo=rng.randbytes(2048).hex(), raw_memo=True) for _ in range(rng.choice([1, 8]))]
            elif dice < 0.6 and sent:  # again; sometimes with another profile or memo
                op, items = rng.choice(sent)
                field = "profile" if op == "accounts" else "memo"
                c.settle(p, op, [items[0] | {field: "00"}] + items[1:] if dice < 0.5 else items, rng)
                continue
            else:
                op, items = "transfers", [transfer(**{"hold_until": stamp(now() + rng.choice([2, 30]))} if rng.random() < 0.4 else {}) for _ in range(3)]
            sent.append((op, items))
            results = c.settle(p, op, items, rng)
            self.opened[p] += [x["account"] for x in results if "account" in x] if isinstance(results, list) else []

    def read(self, p):
        c, rng = self.c, self.c.rng("wider read", p)
        while c.working:
            time.sleep(rng.random() * 0.2)
            op, more = rng.choice([("balance", ""), ("profile", "/profile"), ("profile", "/profile"), ("statement", "/statement")])
            c.call(rng.choice(c.of[p]), op, f"/v1/accounts/{self.account(rng, p)}{more}?min_position={c.high[p]}", wait=1)

    def holds(self, seconds):
        """More fall due at one moment than a block can lapse. The random payee leaves references with "iso" alone."""
        rng = self.c.rng("holds", now())
        terms = {"amount": "1", "hold_until": stamp(now() + seconds), "reference": "iso-many"}
        self.c.settle(4, "transfers", [{"key": str(rng.getrandbits(63)), "from": f"4:{n % QUIET}", "to": f"{3 if n % 50 else 0}:{n % HOT}", **terms} for n in range(9000)], rng)

    def hurt(self):
        g = self.r.rng.choice(self.authority)
        self.r.rng.choice([g.kill, g.wipe])()
        g.start()


@scenario(epoch="2s", shape="2x4", rate=LIGHT)
def turnover(r):
    """Every validator loses its disk in turn, so that all state has come through checkpoints of checkpoints."""
    w = Wider(r)
    for n in range(0, 8, 2):
        with r.fault("wipe two validators, and hurt gateways", "O2", "P16", "B2"):
            if n % 4 == 0:
                w.holds(8)
            each(r.all[n:n + 2], Process.wipe)
            each(r.all[n:n + 2], Process.start)
            w.hurt()
            r.hurt_gateways(5)
    with r.fault("holds fall due in a blackout", "O4", "B2", within=20):
        w.holds(5)
        power_cut(r)
        time.sleep(5)


class Disk:
    """An ext4 of a process's own, on a loop device, which can lose all that was not synced."""

    def __init__(self, p):
        self.p, self.image, self.at = p, p.data + ".img", p.data + ".disk"
        p.kill()
        os.makedirs(self.at)
        subprocess.run(["mkfs.ext4", "-q", "-E", "nodiscard", "-J", "size=8", self.image, "2g"], check=True, stdout=subprocess.DEVNULL)
        self.mount()
        subprocess.run(["cp", "-a", p.data, self.at + "/data"], check=True)
        subprocess.run(["umount", self.at], check=True)
        self.mount()
        p.data = self.at + "/data"
        p.command.append(f"--set=data_dir={p.data}") if p.id is not None else set_flag(p, "--data-dir", p.data)
        p.start()

    def mount(self):
        subprocess.run(["mount", "-o", "loop,commit=600,noauto_da_alloc,data=writeback", self.image, self.at], check=True)

    def control(self, request, argument=0):
        fd = os.open(self.at, os.O_RDONLY)
        fcntl.ioctl(fd, request, struct.pack("I", argument))
        os.close(fd)

    def cut(self):
        self.control(0x8004587D, 2)  # EXT4_IOC_SHUTDOWN, without a flush of the journal

    @contextlib.contextmanager
    def stalled(self):
        """Every write waits."""
        self.control(0xC0045877)  # FIFREEZE
        try:
            yield
        finally:
            self.control(0xC0045878)  # FITHAW

    def back(self):
        self.p.kill()
        subprocess.run(["umount", self.at], check=True)
        self.mount()
        os.makedirs(self.p.data, 0o700, exist_ok=True)
        self.p.note("lost what it had not synced")
        self.p.net.hurt.append(self.p)


def leaders(r):
    """The seal's leader, and that of the other committee."""
    committees, first = r.net.committees(), r.net.seal_leader()
    return [first] + [c[0] for c in committees if first not in c]


def lose_power(disks):
    each([d.p for d in disks], Process.pause)
    for d in disks:
        d.p.kill()
    each(disks, Disk.cut)
    each(disks, Disk.back)


def with_disks(r):
    with r.fault("move to disks that can lose power", "O4", within=20):
        disks = {}
        for p in r.all + [g for g in r.net.gateways if g.processor < 3]:
            disks[p] = Disk(p)
            assert r.net.all_vote(30) is not None, f"{p.name} did not come back"  # a copy votes only while the others keep the log going
    r.after.append(lambda: [subprocess.run(["umount", d.at]) for d in disks.values()])
    return disks


@scenario(epoch="2s", shape="1x4", rate=LIGHT)
def power(r):
    """Real losses of power: what was written and not synced is gone. It needs root, loop devices and mkfs.ext4."""
    if not r.net.isolated:
        return print("   skipped: it needs root")
    w, disks = Wider(r), with_disks(r)
    for n in range(8):
        with r.fault("all lose power", "O4", "B2", "P16", within=20):
            if n == 2:
                w.holds(12)
            if n % 2:  # also while one restores, or all have just resumed
                (v := r.rng.choice(r.all)).wipe()
                v.start()
                time.sleep(r.rng.uniform(0.1, 4))
            lose_power(list(disks.values()))
            for _ in range(n % 3):
                each(r.net.processes, Process.start)
                time.sleep(r.rng.uniform(1.8, 3.5))
                lose_power(list(disks.values()))


@scenario(epoch="4s", shape="2x4", rate=LIGHT)
def sick_disks(r):
    """Disks stall, or give errors, under processes that keep running. It needs what `power` needs."""
    if not r.net.isolated:
        return print("   skipped: it needs root")
    _, disks = Wider(r), with_disks(r)
    gateways = [p for p in disks if p not in r.all]

    def stall(processes, seconds):
        unsound(p for p in processes if p in r.all)
        with contextlib.ExitStack() as stack:
            for p in processes:
                stack.enter_context(disks[p].stalled())
            time.sleep(seconds)
    with r.fault("the leaders' disks stall", "O6", "B10"):
        stall(leaders(r), 15)
    with r.fault("the gateways' disks stall", "P16"):
        stall(gateways, 30)
    with r.fault("all validators' disks stall", "O6", "B8"):
        stall(r.all, 8)
    with r.fault("the disks of leaders and gateways give errors", "O9", "P16"):
        some = leaders(r)
        unsound(some)
        for p in some + gateways:
            p.lying = True  # it may exit
            disks[p].cut()
        time.sleep(15)
        for p in some + gateways:
            with open(p.log, errors="replace") as f:
                text = f.read()
            r.record.claim("G19", "\ngoroutine " not in text, f"{p.name} panicked when its disk failed: {text[-300:]}")
            if p in some:
                r.record.claim("O9", not p.child and "input/output error" in text, f"{p.name} says why its write failed, and exits: {text[-300:]}")
            disks[p].back()


@scenario(epoch="4s", shape="2x4", rate=LIGHT)
def stale_side(r):
    """Gateways whose clocks agree with an old head are left with validators that have only that head. None may pass for current."""
    if not r.net.isolated or platform.machine() != "x86_64":
        return print("   skipped: it needs root and x86-64")
    Wider(r)
    cut = [r.clients.of[0][0], r.clients.of[1][1], r.clients.of[2][1], r.clients.of[2][2]]
    for n in range(2):
        with r.fault("a minority is cut off with gateways, whose clocks are set back", "O6", "B8", "P16", "P17"):
            some = leaders(r)
            each(cut, Process.backup)
            time.sleep(3)
            r.net.partition(some + cut)
            began = now()
            with r.span("dark", gateways=[g.name for g in cut]):
                time.sleep(12)
                for _ in range(4):
                    for p in cut + some * n:
                        r.rng.choice([p.kill, p.kill, p.wipe, p.roll_back] if p in cut else [p.kill])()
                        p.clock = -round(now() - began)
                        p.start()
                    time.sleep(5)
            each(cut + some * n, lambda p: p.set_clock(0))


@scenario(epoch="4s", shape="2x4", rate=LIGHT)
def clocks(r):
    """Wall clocks step, at validators and at gateways. The log's time must stay true, which the judge sees in every answer."""
    if platform.machine() != "x86_64":
        return print("   skipped: it needs x86-64")
    Wider(r)
    clocked = r.all + [g for g in r.net.gateways if g.processor < 4]
    for p in clocked:  # at a start, no thread is inside the vDSO yet
        p.clock = 0
    with r.fault("restart with clocks that can be set", "O4", within=20):
        power_cut(r)
    for seconds in (3600, -3600, 2, -2):
        with r.fault(f"the clock of f in each committee is {seconds:+} s off", "O10", "B10"):
            some = r.each_committee(r.f)
            if r.net.seal_leader() not in some:
                some[0] = r.net.seal_leader()
            for v in some:
                v.cut = True  # it counts as down
                v.set_clock(seconds)
            with r.quick("O10", (r.f + len(some) + 1) * 2.4 + 1.4):
                time.sleep(5)
                some[0].kill()
                some[1].wipe()
                each(some, Process.start)
                time.sleep(6)
            each(some, lambda v: v.set_clock(0))
    for seconds in (86400, -86400, 30):
        with r.fault(f"gateways' clocks step by {seconds:+} s", "P16"), r.quick("O10", 3.2):
            each(clocked[len(r.all):], lambda g: g.set_clock(seconds))
            r.hurt_gateways(8)
            each(clocked[len(r.all):], lambda g: g.set_clock(0))
    with r.fault("all validators' clocks are set back by 8 s, and then right", "O10"):
        with r.span("no-quorum"):
            for v in r.all:
                v.cut, v.back = True, False
                v.set_clock(-8)
            time.sleep(5)
        each(r.all, lambda v: v.set_clock(0))


@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def fast_clocks(r):
    """H10: all validators' clocks are an hour fast for 20 s from a start, and are then put right."""
    if platform.machine() != "x86_64":
        return print("   skipped: it needs x86-64")
    s = Operator(r)
    fresh = lambda when: s.note(f"{when}, a new key at a horizon of 40 s got {s.answer(s.c.of[2][2], [s.transfer(2, 60, 3, 1)])}")  # G1 and P18 judge it
    fresh("with true clocks")
    for v in r.all:
        v.kill()
        v.clock = 3600
    with r.span("no-quorum"):  # the judge holds every answer's time to the true one
        for v in r.all:
            v.cut, v.back = True, False
        each(r.all, Process.start)
        time.sleep(20)
        each(r.all, lambda v: v.set_clock(0))
    for v in r.all:
        v.cut = False
    s.claim("B9", s.pays(s.payer, 60), "a transfer commits within 60 s once all clocks are right again")
    fresh("with true clocks again")


@scenario(epoch="900s", shape="4x4", rate=LIGHT)
def long_freeze(r):
    """H12: all committees of a lane need members that have been frozen for four minutes."""
    with r.fault("freeze two of each committee of a lane for four minutes", "O6"):
        some = [v for c in r.net.committees()[::r.net.params["wave"]] for v in c[-2:]]
        each(some, Process.pause)
        time.sleep(240)
        thawed, missed = now(), max(x["height"] for x in r.net.seen.values())
        each(some, Process.resume)
        until(lambda: not [t for t, _, _ in list(r.clients.open.values()) if t < thawed], 90)
        took, bound = now() - thawed, (r.f + 2) * 2.4 + 0.8
        say = f"after a thaw at height {missed}, the waiting requests were answered in {took:.1f} s, where the bound is {bound:.1f} s"
        r.record.write("note", what=say)
        r.record.claim("O6", took <= bound, say)


def spoil(r, callers, called, action, both=True):
    """Applies a rule of nft to the connections between two sets of processes, whichever has dialled."""
    for a, b in ((callers, called), (called, callers))[:1 + both]:
        if ports := ", ".join(r.net.ports[v] for v in b if v in r.net.ports):
            r.net.nft(f"add rule inet check cut ct mark {{ {', '.join(str(p.group) for p in a)} }} meta l4proto tcp ct original proto-dst {{ {ports} }} {action}")


def unsound(validators):
    for v in validators:
        v.cut, v.back = True, False


LINKS = {"lose a fifth of their packets": "numgen random mod 5 0 drop", "are reset now and then": "numgen random mod 40 0 reject with tcp reset",
         "lose large packets": "meta length > 1200 drop", "carry 40 KB a second": "limit rate over 40 kbytes/second drop"}


@scenario(epoch="4s", shape="2x4", rate=LIGHT)
def links(r):
    """Links that are neither whole nor cut."""
    if not r.net.isolated:
        return print("   skipped: it needs root, unshare, ip and nft")
    Wider(r)
    for name, action in LINKS.items():
        with r.fault(f"the links of the leaders {name}", "O6", "B10"):
            some = leaders(r)
            unsound(some)
            spoil(r, some, r.net.processes, action)
            time.sleep(14)
    with r.fault("the leaders hear validators, and no gateway", "O6", "B14"):
        some = r.each_committee(r.f)
        unsound(some)
        spoil(r, r.net.gateways, some, "drop")
        time.sleep(12)
    with r.fault("the seal's leader reaches a bare quorum", "O6", "B10"):
        leader = r.net.seal_leader()
        unsound([leader])
        spoil(r, [leader], r.rng.sample([v for v in r.all if v is not leader], r.spare), "drop")
        time.sleep(12)
    with r.fault("all links are reset now and then", "O6", "B8"):
        unsound(r.all)
        spoil(r, r.net.processes, r.all, "numgen random mod 60 0 reject with tcp reset", both=False)
        time.sleep(12)


@scenario(epoch="3s", shape="2x4", rate=LIGHT)
def storm(r):
    """Power, clocks, links, disks, amendments and gateways all at once. Two validators at most forget, or have a wrong clock."""
    if not r.net.isolated or platform.machine() != "x86_64":
        return print("   skipped: it needs root and x86-64")
    s, w, rng = Operator(r), Wider(r), r.rng
    for v in r.all:
        v.clock = 0
    disks = with_disks(r)
    for n in range(4):
        s.enact("--quota", f"4=frozen_accounts:{100 + n}", wait=False)
        with r.fault("a storm", "B8", "B2", "P16", "O3"):
            weak = rng.sample(r.all, 2)
            each(weak, Process.backup)
            unsound(r.all)
            for _ in range(10):
                act, v = rng.choice(["wipe", "roll back", "damage", "clock", "link", "split", "power", "power", "freeze", "stop", "heal", "heal"]), rng.choice(weak)
                r.record.write("mixed-fault", name=act)
                many = rng.sample(r.all, rng.randint(1, len(r.all)))
                if act in ("wipe", "roll back", "damage"):
                    {"wipe": v.wipe, "roll back": v.roll_back, "damage": lambda: v.damage(rng)}[act]()
                elif act == "clock":
                    v.set_clock(rng.choice([-3600, -2, 1, 2, 3600]))
                elif act == "link":
                    spoil(r, many[:3], r.net.processes, rng.choice(list(LINKS.values())))
                elif act == "split":
                    r.net.partition(many[:4] + rng.sample(r.net.gateways, 3))
                elif act == "power":
                    lose_power([disks[p] for p in many + rng.sample(list(disks)[len(r.all):], 3)])
                elif act == "freeze":
                    each(many[:3], Process.pause)
                elif act == "stop":
                    each([v for v in many if not v.paused], lambda v: v.kill(signal.SIGTERM))
                    w.hurt()
                else:
                    r.net.heal()
                    each(r.all, Process.resume)
                each(r.net.processes, Process.start)
                unsound(r.all)
                r.hurt_gateways(rng.uniform(0.5, 2))
            each(weak, lambda v: v.set_clock(0))


@scenario(epoch="6s", bare=["--processors", 60, "--accounts", 6000000])
def heavy_mixed(r):
    """Wiped disks, two blackouts and dead leaders under heavy load. Unlike the other heavy scenarios, it audits the log afterwards."""
    wiped = r.quarter()

    def faults():
        time.sleep(14)
        each(wiped, Process.wipe)
        each(wiped, Process.start)
        for seconds in (5, 6):
            time.sleep(seconds)
            power_cut(r)
            each(r.all, Process.start)
        r.record.claim("O4", r.net.all_vote(30) is not None, "all vote within 30 s of a blackout under heavy load")
        each(some := r.each_committee(1), Process.kill)
        time.sleep(4)
        each(some, Process.start)
    bench(r, "wipe a quarter, kill everything twice, and kill leaders, under heavy load", ["G7", "B9"], max(r.args.rate, 60000), 50, 60, faults)
    r.record.claim("O2", r.net.all_vote(60) is not None, "all vote afterwards")
    end, hashes = max(s["position"] for s in r.net.seen.values()), set()
    for v in (next(v for v in r.all if v not in wiped), wiped[0]):
        done = r.net.tool("audit", "--dir", r.net.dir, "--validator", v.id, "--until", end, "--json")
        for promise in ("A1", "B5"):  # an audit fails at a repeated key
            r.record.claim(promise, done.returncode == 0, f"the audit of {v.name} up to {end}: {done.stderr[-300:]}")
        hashes |= {json.loads(done.stdout)["log_hash"]} if done.returncode == 0 else set()
    r.record.claim("B3", len(hashes) <= 1, f"two logs: {hashes}")


@scenario(epoch="10s", bare=["--committees", 1, "--committee-size", 4, "--processors", 2, "--accounts", 200000, "--gateways", 1])
def heavy_stall(r):
    """The disks of a validator and of a gateway that is paid heavily stall for 40 s. Calls must still be answered, and memory bounded."""
    if not r.net.isolated:
        return print("   skipped: it needs root")
    g, v, claim = r.net.gateways[0], r.all[1], r.record.claim
    disks, answers = [Disk(g), Disk(v)], set()
    r.after.append(lambda: [subprocess.run(["umount", d.at]) for d in disks])
    r.net.all_vote(20)

    def memory():
        return [next(int(l.split()[1]) // 1024 for l in open(f"/proc/{p.child.pid}/status") if l.startswith("VmRSS")) for p in (g, v, r.all[0])]

    def call(path, body=None):
        t0, head = now(), max(x["position"] for x in r.net.seen.values())
        heads.append((t0, head))
        status, _, text = fetch(g.url + path, "POST" if body else "GET", body, g.token, 8)
        answers.add((re.sub(r"[0-9:]{2,}|\?.*", "", path), status))
        claim("P3", status, f"{path} got no answer in {now() - t0:.1f} s")
        if status == 200 and path.startswith("/v1/accounts/0:1?"):
            age = t0 - next((t for t, h in heads if h > json.loads(text)["position"]), t0)
            claim("G5", age <= 12, f"200 with a balance that had been out of date for {age:.0f} s")

    def calls(seconds):
        end = now() + seconds
        while now() < end:
            key = str(r.rng.getrandbits(60))
            body = json.dumps({"transfers": [{"key": key, "from": "0:1", "to": "1:1", "amount": "1"}]})
            for args in (("/v1/transfers?wait=1s", body), (f"/v1/transfers/{key}?wait=1s",), ("/v1/accounts/0:1?wait=1s",), ("/v1/accounts/0:1/statement?limit=1&wait=1s",),
                         ("/v1/status",), ("/readyz",)):
                r.record.spawn(call, *args)
            time.sleep(1)
        time.sleep(1)
        r.record.write("note", what=f"MiB of the gateway, the validator and another: {memory()}; answers: {sorted(answers)}")
        answers.clear()

    def stall():
        calls(12)
        with disks[0].stalled(), disks[1].stalled():
            calls(19)
            calls(19)
        calls(15)
    heads = []
    bench(r, "stall two disks beside a busy log", ["G3"], max(r.args.rate, 150000), 66, 8, stall, "--share", "1/2", "--busiest", "0.01")
    claim("O6", r.net.all_vote(30) is not None, "all vote afterwards")
