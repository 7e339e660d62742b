"""The faults. Each scenario gets a fresh network under load, and ends with audits."""
import contextlib
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import scripts
from clients import EACH, OPENING, Clients
from net import Network, Process, Record, fetch, now, quorum, tolerated, until

ALL = {}


def scenario(epoch="8s", bare=None, shape=None, rate=None, keep=None, old=None):
    """A bare scenario has no clients of ours, and gives its own flags for dev. One with a shape always has that, and that rate.
    With keep, history is coded. With old, the previous release founds the network, under that protocol."""
    def register(f):
        ALL[f.__name__.replace("_", "-")] = (f, epoch, bare, shape, rate, keep, old)
    return register


class Run:
    def __init__(self, args, net, clients):
        self.args, self.net, self.clients, self.record = args, net, clients, net.record
        self.rng, self.archives, self.ruined = random.Random(args.seed), None, False
        self.follower = None
        self.after = []  # what to undo once all processes have ended
        self.all, self.size = net.validators, net.params["committee_size"]
        self.f, self.spare = tolerated(self.size), len(self.all) - quorum(len(self.all))

    @contextlib.contextmanager
    def span(self, what, **fields):
        t0 = now()
        yield
        self.record.write(what, t0=t0, **fields)

    def quick(self, promise, limit):
        """Every probe that is sent meanwhile must be answered within the limit."""
        return self.span("quick", id=promise, limit=limit)

    @contextlib.contextmanager
    def fault(self, name, *promises, within=60):
        """Afterwards everything is healed, and all must vote again within so many seconds."""
        print("  ", name, flush=True)
        with self.span("fault", name=name, ids=promises):
            yield
            self.net.heal()
            for p in self.rng.sample(self.net.processes, len(self.net.processes)):
                if p.lying:
                    p.kill()
                p.resume()
                p.start()
        took = self.net.all_vote(within + 60)
        self.record.write("recovery", name=name, took=took)
        for promise in [p for p in promises if p.startswith("O")] or ["B9"]:
            out = [v.id for v in self.all if not v.back]
            self.record.claim(promise, took is not None and took <= within,
                              f"after {name}, " + (f"all voted in {took:.1f} s" if took is not None else f"{out} did not vote in {within + 60} s"))
        time.sleep(4)

    def follow(self):
        """Starts an audit that follows the log, or resumes it."""
        net = self.net
        with open(os.path.join(net.folder, "logs", "follow.log"), "a") as log:
            self.follower = subprocess.Popen([net.binary, "audit", "--dir", net.dir, "--follow", "--state", os.path.join(net.dir, "audit"),
                                              "--history", os.path.join(net.folder, "followed.csv")], stdout=log, stderr=log)

    def each_committee(self, n, leaders=True):
        return [v for c in self.net.committees() for v in (c[:1] + self.rng.sample(c[1:], n - 1) if leaders else self.rng.sample(c, n))]

    def quarter(self):
        return self.rng.sample(self.all, len(self.all) // 4)

    def lie(self, validators, lies, *more):
        for v in validators:
            v.kill()
            v.start("--lie", lies, *more, command=[self.args.liar] + v.command[1:])

    def hurt_gateway(self):
        g, rng = self.rng.choice([g for g in self.net.gateways if g.processor < 3]), self.rng
        how = rng.choice(["kill", "wipe", "wipe", "pause", "damage", "roll back", "merge", "duel"])
        self.record.write("gateway-fault", name=how)
        if how == "pause":
            g.pause()
            time.sleep(rng.uniform(1, 6))
        elif how == "duel":
            for _ in range(15):
                self.clients.writer[g.processor] = rng.choice(self.clients.of[g.processor])
                time.sleep(0.1)
        elif how in ("roll back", "merge") and os.path.exists(g.data + ".old"):
            g.roll_back(merge=how == "merge")
        elif how == "damage":
            g.damage(rng)
        else:
            g.backup()
            g.wipe() if how == "wipe" else g.kill()
        g.resume()
        g.start()

    def hurt_gateways(self, seconds):
        end = now() + seconds
        while now() < end:
            self.hurt_gateway()
            time.sleep(self.rng.uniform(0.2, 1.5))


def each(processes, act):
    for p in processes:
        act(p)


@scenario()
def calm(r):
    time.sleep(20)


@scenario()
def crash(r):
    with r.fault("kill f in each committee", "O1", "B10"):
        each(r.each_committee(r.f), Process.kill)
        time.sleep(10)
    with r.fault("kill the seal's leader and its successors", "O1"), r.quick("G15", 3.2):
        for _ in range(r.f):
            r.net.seal_leader().kill()
            time.sleep(4)
    if r.size <= r.spare:
        with r.fault("kill a committee", "O1"), r.quick("G16", 3.2):
            each(r.rng.choice(r.net.committees()), Process.kill)
            time.sleep(10)
    lane = r.net.committees()[::r.net.params["wave"]]
    if len(lane) * (r.f + 1) <= r.spare:
        with r.fault("kill f+1 in each committee of a lane", "O1", "B8"), r.quick("G4", 8 + (r.f + 2) * 2.4 + 1):
            each([v for c in lane for v in c[:r.f + 1]], Process.kill)
            time.sleep(20)
    with r.fault("rolling restart", "O1"), r.quick("O1", 4):
        for _ in range(3):
            some = r.each_committee(1)
            each(some, lambda v: v.kill(signal.SIGTERM))
            each(some, Process.start)
            r.net.all_vote(30)


@scenario()
def thaw(r):
    for leaders, seconds in ((True, 20), (False, 3), (True, 9)):
        with r.fault("freeze f in each committee, and thaw", "O6", "B10"):
            each(r.each_committee(r.f, leaders), Process.pause)
            time.sleep(seconds)
        with r.quick("O6", 3.2):
            time.sleep(5)
    with r.fault("freeze a committee's leader for 3 s", "O6"), r.quick("B11", 3):
        r.rng.choice(r.net.committees())[0].pause()
        time.sleep(3)


@scenario()
def disks(r):
    old = r.quarter()
    for v in old:
        v.pause()
        v.backup()
        v.resume()
    time.sleep(10)
    with r.quick("B13", 3.2), r.fault("wipe a quarter", "O2"):
        each(r.each_committee(max(1, r.size // 4), leaders=False), Process.wipe)
    with r.fault("roll back a quarter", "O3"):
        each(old, Process.roll_back)
    with r.fault("damage a quarter", "O3"):
        each(r.quarter(), lambda v: v.damage(r.rng))
    with r.fault("wipe a quarter, and kill them while they restore", "O2"):
        some = r.quarter()
        each(some, Process.wipe)
        for _ in range(4):
            each(some, Process.start)
            time.sleep(r.rng.uniform(0.1, 1.2))
            each(some, Process.kill)


def ordeal(r, *promises, meanwhile=lambda: None, before=lambda: None):
    """Six faults in a random order, while gateways fail too. Each strikes just after `meanwhile` has begun, and that may outlast it."""
    def restart(some, stop):
        stop()
        each(some, Process.start)
    faults = {"f of each committee are killed": lambda: each(r.each_committee(r.f), Process.kill),
              "f of each committee are frozen": lambda: each(r.each_committee(r.f), Process.pause),
              "a quarter are wiped": lambda: restart(r.all, lambda: each(r.quarter(), Process.wipe)),
              "everything is killed": lambda: restart(r.net.processes, lambda: power_cut(r))}
    if r.net.isolated:
        faults["f of each committee and a gateway are cut off"] = lambda: r.net.partition(r.each_committee(r.f) + [r.rng.choice(r.net.gateways[:3])])
    if r.args.liar:
        faults["f of each committee lie"] = lambda: r.lie(r.each_committee(r.f), "censor,equivocate,false-answers,forge,withhold", "--victims", "0")
    for name in r.rng.sample(list(faults), len(faults)):
        before()
        with r.fault(name, "B2", "B8", "P16", *promises):
            work = r.record.spawn(meanwhile)
            time.sleep(r.rng.uniform(0, 0.4))
            faults[name]()
            r.hurt_gateways(6)
        work.join()


def power_cut(r):
    for p in r.net.processes:  # all at one instant
        p.pause()
    each(r.net.processes, Process.kill)


def lose_a_quarter_and_the_gateways(r):
    """After a blackout, no processor can then tell whether the disks are old. The fleet must wait until operators give the waiver as the guide says."""
    wiped = r.quarter()
    each(wiped + r.net.gateways, Process.wipe)
    with r.span("no-quorum"):
        each(r.net.processes, Process.start)
        voted = until(lambda: [v.id for v in r.all if (v.status() or {}).get("voting")], 8)
    r.record.claim("R1", not voted, f"{voted} vote on the word of gateways that have seen nothing")
    for v in r.rng.sample([v for v in r.all if v not in wiped], len(r.all) // 3 + 1):
        v.kill()
        v.start("--waive-silent")


@scenario()
def blackout(r):
    for _ in range(2):
        with r.fault("kill everything", "O4", "B2", within=20):
            power_cut(r)
            time.sleep(r.rng.uniform(0, 5))
    with r.fault("kill everything, three times in a row", "O4", "B2", within=20):
        for _ in range(3):
            each(r.net.processes, Process.start)
            time.sleep(r.rng.uniform(1.8, 3.5))
            power_cut(r)
    with r.fault("kill everything, and wipe a quarter and the gateways", "O5", "B2"):
        power_cut(r)
        lose_a_quarter_and_the_gateways(r)
    with r.fault("kill everything, and leave one journal short of a quorum", "O5", "B2"):
        power_cut(r)
        lost = r.rng.sample(r.all, r.spare + 1)
        each(lost, Process.wipe)
        with r.span("no-quorum"):
            each(r.net.processes, Process.start)
            time.sleep(10)
        lost[0].kill()
        lost[0].start("--trust-journal")


@scenario()
def halt(r):
    with r.fault("freeze all validators", "O6", "B8"):
        each(r.all, Process.pause)
        with r.span("no-quorum"), r.span("dark", gateways=[g.name for g in r.net.gateways]):
            time.sleep(25)
    with r.fault("freeze all validators, and restart and wipe gateways", "O6", "B8", "P16"):
        each(r.all, Process.pause)
        with r.span("no-quorum"):
            r.hurt_gateways(12)
    with r.fault("freeze just too many", "O6", "B8"):
        each(r.rng.sample(r.all, r.spare + 1), Process.pause)
        with r.span("no-quorum"):
            time.sleep(15)


@scenario()
def partition(r):
    if not r.net.isolated:
        return print("   skipped: it needs root, unshare, ip and nft")
    cut = [r.clients.of[0][0], r.clients.of[1][1], r.clients.of[2][1]]
    with r.fault("cut gateways off", "B8", "P17"):
        r.net.partition(cut)
        with r.span("dark", gateways=[g.name for g in cut]):
            time.sleep(30)
    with r.fault("split in halves", "O6", "B8"):
        r.net.partition(r.rng.sample(r.all, len(r.all) // 2) + cut)
        with r.span("no-quorum"):
            time.sleep(12)
    with r.fault("cut off f of each committee, with some gateways, and restart those", "O6", "B8", "B10"):
        r.net.partition(r.each_committee(r.f) + cut)
        time.sleep(8)
        cut[0].kill()
        cut[1].wipe()
        each(cut, Process.start)
        time.sleep(32)


@scenario()
def gateways(r):
    with r.fault("hurt gateways", "P16", "P17"):
        r.hurt_gateways(60)


@scenario(epoch="900s")
def leader(r):
    """However a committee loses its leader, it must order probes again long before the epoch ends."""
    def idle(members):
        r.clients.busy = r.clients.probing = False
        time.sleep(3)
        members[0].pause()
        time.sleep(5)
        r.clients.busy = r.clients.probing = True

    def successors(members):
        for _ in range(r.f):
            each(until(lambda: [v for v in members if (v.status() or {}).get("leads_committee")], 10)[:1], Process.kill)
            time.sleep(0.5)

    def quorum_lost(members):
        each(members[:r.f + 1], Process.kill)
        time.sleep(8)
        members[r.f].start()

    def dark(members):
        power_cut(r)
        each([p for p in r.net.processes if p is not members[0]], Process.start)
        time.sleep(5)
    ways = {"it is killed": lambda m: m[0].kill(), "it is frozen": lambda m: m[0].pause(), "it is wiped and restarted": lambda m: (m[0].wipe(), m[0].start()),
            "it is frozen on an idle network": idle, "f leaders are killed in turn": successors, "f+1 are killed, and one returns": quorum_lost,
            "it does not return from a blackout": dark}
    for name, way in ways.items():
        with r.fault("a committee's leader in a long epoch: " + name, "O1"):
            c = r.rng.randrange(r.net.params["committees"])
            with r.quick("B11", 3) if way is not dark else contextlib.nullcontext():
                way(r.net.committees()[c])
                time.sleep(7)
            with r.span("serves", committee=c, after=name):
                time.sleep(3 * r.net.params["committees"] + 2)


@scenario()
def liars(r):
    if not r.args.liar:
        return print("   skipped: it needs --liar")
    for lies, busy in (("censor", True), ("censor,fence,withhold,slow", False), ("equivocate,forge,false-answers", True),
                       ("censor,equivocate,false-answers,fence,forge,slow,withhold", True)):
        with r.fault(f"f of each committee lie: {lies}", "B10", "B14", "B8"):
            r.clients.busy = busy
            some = r.each_committee(r.f)
            r.lie(some, lies, "--victims", "0,3")
            r.net.all_vote(20)
            for _ in range(4):  # help the liars into the lead
                honest = [v for v in {c[0] for c in r.net.committees() if c} | {r.net.seal_leader()} if v and not v.lying]
                for v in honest[:r.spare - len(some)]:
                    v.kill()
                    v.start()
                time.sleep(3)
            r.hurt_gateways(6)
            audit = r.net.tool("audit", "--dir", r.net.dir)
            r.record.claim("A5", audit.returncode == 0, "an audit among liars: " + audit.stderr[-200:])
            time.sleep(12)
            r.clients.busy = True


@scenario(epoch="5s")
def mixed(r):
    """Several faults at once. Those that lie or forget are together at most a third."""
    for v in r.all:
        v.backup()
    for _ in range(4):
        with r.fault("several at once", "B8", "B2", "P16", "O3"):
            some = r.rng.sample(r.all, tolerated(len(r.all)))
            if r.args.liar:
                r.lie(some[:len(some) // 3], ",".join(r.rng.sample("censor equivocate false-answers fence forge slow withhold".split(), 3)))
            weak = some[len(some) // 3:]
            for _ in range(8):
                act = r.rng.choice(["wipe", "roll back", "damage", "freeze", "kill", "cut", "power", "heal", "heal"])
                r.record.write("mixed-fault", name=act)
                few, many = r.rng.sample(weak, 2), r.rng.sample(r.all, r.rng.randint(2, r.spare + 2))
                many = [v for v in many if not v.lying]
                if act in ("wipe", "roll back", "damage"):
                    each(few, {"wipe": Process.wipe, "roll back": Process.roll_back, "damage": lambda v: v.damage(r.rng)}[act])
                    each(few, Process.start)
                elif act == "cut" and r.net.isolated:
                    r.net.partition(many + r.rng.sample(r.net.gateways[:3], 1))
                elif act in ("freeze", "kill"):
                    each(many, Process.pause if act == "freeze" else Process.kill)
                else:
                    r.net.heal()
                    each([p for p in r.net.processes if act == "power" and not p.lying], Process.kill)
                    each(r.net.processes, Process.resume)
                    each(r.net.processes, Process.start)
                r.hurt_gateways(r.rng.uniform(0.5, 3))


@scenario()
def flood(r):
    with r.fault("one processor floods, and then all is idle", "G7"), r.quick("G13", (r.f + 1) * 2.4 + 1):
        gate, r.clients.swamped = threading.Barrier(24), True
        floods = [r.record.spawn(r.clients.batch, r.clients.rng("flood", n), 16384, gate) for n in range(24)]
        r.clients.busy = False
        r.record.claim("G7", until(lambda: not any(t.is_alive() for t in floods), 90), "a flood of 393,216 transfers drains in 90 s")
        r.clients.busy, r.clients.swamped = True, False


@scenario()
def horizon(r):
    scripts.horizon(r)


@scenario()
def future_key(r):
    scripts.future_key(r)


@scenario()
def api(r):
    scripts.api(r)


def bench(r, what, promises, rate, seconds, limit, meanwhile=lambda: None, *more):
    """Loads beyond what Python can send come from `tidewater bench`, whose own figures are believed."""
    with r.span("fault", name=what, ids=promises):
        b = subprocess.Popen([r.net.binary, "bench", "--dir", r.net.dir, "--rate", str(rate), "--burst", "1", "--duration", f"{seconds}s",
                              "--drain", "60s", "--json", *more], stdout=subprocess.PIPE, stderr=open(os.path.join(r.net.folder, "logs", "bench.log"), "w"))
        try:
            meanwhile()
            result = json.loads(b.communicate(timeout=seconds + 300)[0])
        finally:
            b.kill()
    figures = {k: round(result[k]) if result[k] < 1e300 else "infinite" for k in ("offered_per_s", "committed_per_s", "p99_ms", "max_ms", "longest_gap_ms", "unanswered")}
    print("  ", what, figures, flush=True)
    for promise in promises:
        r.record.claim(promise, result["unanswered"] == 0 and result["max_ms"] <= limit * 1000, f"{what}: {figures}")
    return result


@scenario(epoch="60s", bare=["--committees", 1, "--committee-size", 4, "--processors", 60, "--accounts", 15000000])
def overload(r):
    bench(r, "overload, and then 60 s of idleness", ["G7", "B9"], max(r.args.rate, 1000000), 12, 75)


@scenario(epoch="60s", bare=["--processors", 60, "--accounts", 6000000])
def heavy_thaw(r):
    start = int(now()) + 8

    def freeze():
        time.sleep(start + 14 - now())
        some = r.each_committee(r.f)
        each(some, Process.pause)
        time.sleep(20)
        each(some, Process.resume)
    bound = (r.f + r.f * r.net.params["committees"] + 1) * 2.4 + 1
    result = bench(r, "freeze f in each committee under heavy load, and thaw", ["G3"], max(r.args.rate, 60000), 54, bound, freeze,
                   "--start-at", str(start), "--range", "3s..11s,14s..34s,34s..44s,44s..")
    before, frozen, thawed, later = (min(x["max_ms"], 1e9) / 1000 for x in result["ranges"])
    say = f"the longest waits were {before:.1f} s before, {frozen:.1f} s in the freeze, {thawed:.1f} s in the 10 s after the thaw, and {later:.1f} s later"
    r.record.write("note", what=say)
    if before <= 1.5:  # otherwise the load was beyond capacity
        r.record.claim("O6", later <= 3.2, say)


@scenario(epoch="60s", bare=["--processors", 60, "--accounts", 6000000])
def backlog(r):
    """The load is well within capacity. It piles up while the fleet has no quorum, and ends soon after."""
    def stall():
        time.sleep(8)
        some = r.rng.sample(r.all, r.spare + 1)
        each(some, Process.pause)
        time.sleep(25)
        each(some, Process.resume)
    bench(r, "lose the quorum for 25 s under load, and then 60 s of idleness", ["G7", "B9"], max(r.args.rate, 60000), 36, 90, stall)


@scenario(epoch="60s", bare=["--committees", 1, "--committee-size", 4, "--processors", 2, "--accounts", 40000000, "--gateways", 1])
def big_gateway(r):
    """Processor 1 pays processor 0, whose gateway has 20 million accounts, loses its folder and is read at once."""
    g, heads, reads = r.net.gateways[0], [], []

    def read(seconds):
        end = now() + seconds
        while now() < end:
            heads.append((now(), max((s["position"] for s in r.net.seen.values()), default=0)))
            status, _, text = fetch(g.url + "/v1/accounts/0:1?wait=1s", token=g.token)
            if status == 200:
                at = json.loads(text)["position"]
                reads.append((at, heads[-1][0] - next((t for t, head in heads if head > at), heads[-1][0])))
            time.sleep(0.1)

    def wipe():
        read(50)
        with open(f"/proc/{g.child.pid}/status") as f:
            used = next(int(line.split()[1]) * 1024 for line in f if line.startswith("VmRSS"))
        r.record.claim("P30", used < 20e6 * 16 + 200e6, f"a gateway with 20 million accounts takes {used / 1e6:.0f} MB, or {used / 20e6:.0f} bytes each")
        g.wipe()
        g.start()
        read(45)
    bench(r, "wipe a large gateway beside a busy log", ["G3"], max(r.args.rate, 200000), 90, 8, wipe, "--share", "1/2", "--busiest", "0.01")
    r.record.claim("P5", reads and all(a[0] <= b[0] for a, b in zip(reads, reads[1:])), f"the positions of {len(reads)} reads never go back")
    r.record.claim("G5", max(age for _, age in reads) <= 12, f"200 with a balance that had been out of date for {max(age for _, age in reads):.0f} s")
    r.record.write("note", what=f"the oldest of {len(reads)} balances was {max(age for _, age in reads):.1f} s out of date")


def audits(r, follower):
    """Audits the hurt validators and some others to one position, and checks a sample of receipts."""
    net, claim, path = r.net, r.record.claim, lambda name: os.path.join(r.net.folder, name)
    time.sleep(1.5)
    for v in r.all if not net.lied else []:
        status, _, text = fetch(v.url.removesuffix("status") + "evidence")
        if status == 200:
            claim("N6", not json.loads(text), f"{v.name} has proof of equivocation, though nobody lied: {text[:300]}")
    end = max(s["position"] for s in net.seen.values())
    whole = r.archives or r.all  # one that prunes cannot be audited from genesis
    hurt = list(dict.fromkeys(v for v in net.hurt if v in whole))
    chosen = list(dict.fromkeys(r.rng.sample(whole, min(3, len(whole))) + r.rng.sample(hurt, min(5, len(hurt)))))

    def audit(v):
        raw = path(f"{v.name}.raw")
        exports = [x for name in ("entries", "history", "balances") for x in (f"--{name}", path(name + ".csv"))] if v is chosen[0] else []
        done = net.tool("audit", "--dir", net.dir, "--validator", v.id, "--until", end, "--raw", raw, "--net", "--json", *exports)
        result = json.loads(done.stdout) if done.returncode == 0 else None
        if result:
            with open(raw, "rb") as f:
                result["raw"] = hashlib.sha256(f.read()).hexdigest()
        r.record.write("audit", validator=v.id, until=end, result=result, error=done.stderr[-400:])
        return result
    with ThreadPoolExecutor(3) as pool:
        first = list(pool.map(audit, chosen))[0]
    if first:
        raw = path(chosen[0].name + ".raw")
        offline = lambda *more: net.tool("audit", "--genesis", net.genesis_file, "--file", raw, "--json", *more)
        with open(path("history.csv")) as f:
            history = f.read()
        until(lambda: os.path.exists(path("followed.csv")) and os.path.getsize(path("followed.csv")) >= len(history), 40)
        alive = follower.poll() is None
        follower.terminate()
        follower.wait()
        with open(path("followed.csv")) as f:
            claim("A6", alive and f.read().startswith(history), "audit --follow ran all the while, and gave the same history")
        r.record.file.flush()
        with open(path("record.jsonl")) as f:
            receipts = [c["answer"] for c in (json.loads(l) for l in f if '"op":"receipt"' in l and l.endswith("\n")) if c["status"] == 200]

        def verify(receipt):
            with open(path("receipt.json"), "w") as f:
                json.dump(receipt, f)
            return net.tool("verify", "--json", "--genesis", net.genesis_file, path("receipt.json"))
        for n, receipt in enumerate(r.rng.sample(receipts, min(40, len(receipts)))):
            done, at = verify(receipt), receipt["position"]
            claim("G12", done.returncode == 0, f"the receipt of {at}: {done.stderr[-200:]}")
            forged = r.rng.choice([{"position": at + 1}, {"outcome": "expired" if receipt["outcome"] == "posted" else "posted"}])
            claim("G12", verify(receipt | forged).returncode == 1, f"the receipt of {at} is refused with {forged}")
            if n < 2 and done.returncode == 0:
                part = json.loads(offline("--until", at).stdout or "{}")
                claim("A2", (part.get("position"), part.get("log_hash")) == (at, json.loads(done.stdout)["log_hash"]), f"the log's hash at {at}")
        claim("A3", json.loads(offline("--until", end).stdout or "{}").get("log_hash") == first["log_hash"], "the raw log is audited offline")
        with open(raw, "r+b") as f:
            at = r.rng.randrange(f.seek(0, 2))
            f.seek(at)
            byte = f.read(1)[0]
            f.seek(at)
            f.write(bytes([byte ^ 1]))
        claim("A3", offline().returncode == 1, f"an audit fails with byte {at} changed")
    for name in os.listdir(net.folder):
        if ".raw" in name or name == "followed.csv":
            os.remove(path(name))


def play(name, args, folder):
    faults, epoch, bare, shape, rate, keep, old = ALL[name]
    committees, size = (shape or args.shape).split("x")
    flags = {"--committees": committees, "--committee-size": size, "--round": args.round, "--epoch": args.epoch or epoch, "--checkpoint-epochs": 2,
             "--processors": 5, "--gateways": 5, "--accounts": 5 * EACH, "--opening-balance": OPENING}
    if bare:
        flags |= {"--gateways": 0, "--opening-balance": 100000, **dict(zip(bare[::2], bare[1::2]))}
    if keep := keep or args.keep:
        flags["--keep"] = keep
    if old:
        flags["--protocol"] = old
    record = Record(os.path.join(folder, "record.jsonl"))
    net = Network(args.old if old else args.binary, folder, record, [x for pair in flags.items() for x in pair])
    for v in net.validators if keep or old else []:
        v.command.append("--set=segment_kib=128")  # blocks are deleted a file at a time
    r = None
    try:
        if not bare:
            for g in net.gateways[:3]:
                g.command += ["--save-every", "2s"]
            net.standby(net.gateways[0], "b")
            net.standby(net.gateways[1], "b")
            net.standby(net.gateways[2], "b", horizon=5)
            net.standby(net.gateways[2], "c", horizon=40)
        record.write("start", scenario=name, seed=args.seed, params=net.params, validators=len(net.validators), processors=5,
                     accounts=EACH, opening=OPENING, bare=bool(bare), horizons={g.name: g.horizon for g in net.gateways})
        net.start()
        r = Run(args, net, None if bare else Clients(net, args.seed))
        if bare:
            return faults(r)
        r.follow()
        time.sleep(2)
        r.clients.start(args.rate if rate is None else rate)
        time.sleep(6)
        try:
            faults(r)
        except Exception:  # what was recorded so far is still judged, and the run fails
            record.write("mistake", what=traceback.format_exc())
        if r.ruined:  # a claim has failed, and the log is stopped or gone; waiting for the rest would only take minutes
            with record.lock:
                record.file.close()
            r.clients.working = r.clients.running = False
            return
        r.clients.finish()
        audits(r, r.follower)
    finally:
        if r and r.follower:
            r.follower.kill()
        net.close()
        each(r.after if r else [], lambda undo: undo())
        record.file.close()
        if not os.environ.get("CHECK_KEEP_DATA"):
            shutil.rmtree(net.dir)
