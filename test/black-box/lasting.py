"""Coded history, an upgrade from 537f0ad, and the seal's leaders."""
import glob
import hashlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

from clients import QUIET
from combined import Wider, lose_power, with_disks
from more import LIGHT, Operator, seal_order
from net import Process, now, tolerated, until
from scenarios import each, power_cut, scenario


class Keeper(Operator):
    """Sends payments with receipts all the while, and asks for the old ones again on demand."""

    def __init__(self, r):
        super().__init__(r)
        self.paid = []

    def pay_with_receipts(self):
        rng = self.c.rng("receipts")
        while self.c.working:
            items = [{"key": str(rng.getrandbits(63)), "from": f"1:{rng.randrange(400, QUIET)}", "to": f"3:{rng.randrange(QUIET)}", "amount": "1"} for _ in range(5)]
            if self.with_receipts(self.c.writer[1], items, rng.choice(["each", "shared"])):
                self.paid.append(items)
            time.sleep(1)

    def with_receipts(self, g, items, form):
        status, answer = self.c.call(g, "transfers", "/v1/transfers?receipts=" + form, items, wait=5)
        done = status == 200 and all(x["status"] == "committed" for x in answer["results"])
        if done:
            whole = "shared" in answer if form == "shared" else all("receipt" in x for x in answer["results"])
            self.claim("P31", whole, f"committed results come with receipts={form}")
            self.verifies("P31", answer)
        return done

    def verifies(self, promise, receipt):
        file = Path(self.path(f"receipt-{id(receipt)}.json"))
        file.write_text(json.dumps(receipt))
        done = self.net.tool("verify", *self.genesis, file)
        self.claim(promise, done.returncode == 0, "a receipt verifies: " + done.stderr[-300:])
        file.unlink()

    def coded(self, v, field):
        return (self.net.seen.get(v, {}).get("coded") or {}).get(field, 0)

    def dropped(self):
        """Waits until no honest validator need have any of the blocks so far."""
        height = max(x["height"] for x in self.net.seen.values())
        late = lambda: [v.id for v in self.r.all if not v.lying and self.coded(v, "safe" if self.whole(v) else "dropped") < height]
        self.claim("K2", until(lambda: not late(), 60), f"{late()} have not let block {height} go in 60 s")

    @staticmethod
    def whole(v):
        return "--set=retention.whole=true" in v.command

    def complete(self, some, promise="K4"):
        each(some, Process.start)
        late = lambda: [v.id for v in some if not (v.back and (x := v.status()) and x["voting"] and x["complete"])]  # a sample may predate the start
        self.claim(promise, until(lambda: not late(), 60), f"{late()} are not complete in 60 s")

    def readable(self, when, promise="K1"):
        """An audit from one validator, a gateway with an empty folder, and old receipts through that."""
        v, g, t0 = self.r.rng.choice([v for v in self.r.archives or self.r.all if v.back and not v.lying]), self.c.writer[1], now()
        done, _ = self.audit("--validator", v.id)
        self.claim(promise, done.returncode == 0, f"the audit of {v.name} {when}: {done.stderr[-300:]}")
        audited = now()
        g.wipe()
        g.start()
        for n, items in enumerate(self.paid[:2] + self.r.rng.sample(self.paid, min(6, len(self.paid)))):
            self.claim(promise, until(lambda: self.with_receipts(g, items, ["each", "shared"][n % 2]), 60), f"a new gateway gives an old receipt {when}")
        self.note(f"{when}: an audit took {audited - t0:.1f} s, and a new gateway's old receipts {now() - audited:.1f} s")

    def twins(self):
        groups = {}
        for v in self.r.all:
            groups.setdefault(shares(v)[0].read_bytes(), []).append(v)
        return self.r.rng.sample(list(groups.values()), len(groups))

    def replace(self, gone, name, *risks):
        """Gives why the amendment was refused, or None."""
        new = [(f"{name}{n}", *self.new_keys(f"{name}{n}", n % 5)) for n in range(len(gone))]
        _, why = self.amend("--remove", ",".join(str(v.id) for v in gone), *(x for _, descriptor, _, _ in new for x in ("--add", descriptor)), risks=risks)
        if why:
            return why
        for v, (name, _, key, port) in zip(gone, new):
            v.wipe()
            self.r.all.remove(v)
            self.net.processes.remove(v)
            self.r.all.append(self.joiner(name, key, port))
            self.r.all[-1].command += ["--set=retention.keep=2s", "--set=segment_kib=128"]


def shares(v):
    return [Path(p) for p in sorted(glob.glob(v.data + "/volumes/*/*")) if not p.endswith(".draft")]


def files(folder):
    return {p: hashlib.sha256(p.read_bytes()).digest() for p in Path(folder).rglob("*") if p.is_file()}


@scenario(epoch="3s", shape="4x4", rate=1000, keep="2s")
def coded(r):
    s, _ = Keeper(r), Wider(r)
    r.clients.spawn(s.pay_with_receipts)
    first = [min(glob.glob(v.data + "/log/*.journal")) for v in r.all]
    time.sleep(10)
    s.dropped()
    s.claim("K2", until(lambda: not any(map(os.path.exists, first)), 30), "the oldest file of every log is deleted")
    s.readable("with all running")
    a, b, c, d = s.twins()
    with r.fault("three of sixteen are down, so nothing may be dropped", "O1"):
        each(down := [a[0], b[0], c[0]], Process.kill)
        each(down, Process.backup)
        time.sleep(1.5)
        height = max(x["height"] for x in r.net.seen.values())
        time.sleep(25)
        for v in set(r.all) - set(down):
            s.claim("K3", s.coded(v, "dropped") <= height, f"{v.name} has dropped {s.coded(v, 'dropped')}, with three down since {height}")
    with r.fault("all holders of one shard, and one more, are frozen", "O6"):
        each(a + b[:1], Process.pause)
        s.readable("with five frozen")
    with r.fault("one is wiped", "O2"):
        d[0].wipe()
        s.complete(d[:1])
        fetched, held = until(lambda: s.coded(d[0], "repair_bytes"), 3), sum(p.stat().st_size for p in shares(d[0]))
        s.claim("K4", 0 < fetched <= 1.2 * held, f"it fetched {fetched} bytes for shares of {held}")
    with r.fault("shares are damaged or rolled back", "O3"):
        each(d[:2], Process.kill)
        true = {p: p.read_bytes() for v in d[:2] for p in shares(v)[:6]}
        for n, (p, data) in enumerate(true.items()):
            at = r.rng.randrange(len(data))
            p.unlink() if n % 3 == 2 else p.write_bytes(data[:at] + (bytes([data[at] ^ 1]) + data[at + 1:]) * (n % 3))
        each(down, Process.roll_back)
        s.complete(d[:2] + down, "K5")
        s.claim("K5", all(p.exists() and p.read_bytes() == data for p, data in true.items()), "every damaged share is as it was, once they are complete")
    with r.fault("five lie about shares, and all holders of each other shard are wiped in turn", "O2", "B2"):
        r.lie(a + b[:1], "false-answers")
        r.net.all_vote(30)
        for group in (c, d):
            each(group, Process.wipe)
            s.readable("with five liars and four disks lost")
            s.complete(group)
    with r.fault("validators are replaced", "O7"):
        s.complete(r.all)
        each(c[:3], Process.wipe)
        why = s.replace(a, "early", "--accept-risk-of-stall")
        s.claim("K6", why and "--accept-risk-of-loss" in why[1], f"four are not replaced if that leaves nine holders, where it takes ten: {why}")
        s.complete(c[:3])
        why = s.replace(a, "new", "--accept-risk-of-stall")  # two of them may sit in one committee
        s.claim("K6", not why, f"with all complete, all holders of a shard are replaced: {why}")
        s.complete(r.all, "K6")
        s.claim("K6", [len(group) for group in s.twins()] == [4] * 4, "each shard has four holders again")
    with r.fault("one takes a whole copy, and serves it alone", "O6"):
        d[0].kill(signal.SIGTERM)
        d[0].command.append("--set=retention.whole=true")
        s.complete(d[:1], "K7")
        each(set(r.all) - {d[0]}, Process.pause)
        done, _ = s.audit("--validator", d[0].id, "--until", d[0].status()["position"], timeout=30)  # only a quorum can confirm an open end
        s.claim("K7", done.returncode == 0, "its audit, with all others frozen: " + done.stderr[-300:])
    s.dropped()
    s.readable("at the end")


@scenario(epoch="3s", shape="4x4", rate=1000, keep="2s")
def coded_power(r):
    """Power is lost while blocks are coded, dropped and repaired. It needs what `power` needs."""
    s, disks = Keeper(r), list(with_disks(r).values())
    r.clients.spawn(s.pay_with_receipts)
    s.dropped()
    for group in s.twins():
        with r.fault("all lose power, also while the holders of a shard repair it", "O5", "B2", "P16"):
            time.sleep(r.rng.uniform(0, 6))
            lose_power(disks)
            each(group, Process.wipe)
            each(r.net.processes, Process.start)
            until(lambda: any(map(shares, group)), 30, 0.02)
            lose_power(disks)
        s.complete(r.all)
        s.dropped()
    s.readable("after every disk has been lost once")


@scenario(epoch="4s", shape="4x4", rate=1000, old=3)
def upgrade(r):
    """By docs/operate/upgrading.md, on a ledger of protocol 3 that nine of sixteen have pruned. The old program switches it to 5."""
    s, net, r.archives = Keeper(r), r.net, r.all[:7]
    Wider(r)

    def change_to(program, stop):
        r.follower.terminate()
        r.follower.wait()
        stop()
        net.binary = program
        for p in net.processes:
            p.command[0] = program
        each(r.all, Process.start)
        s.claim("U1" if program == r.args.binary else "U2", net.all_vote(30) is not None, "all vote on the other program's folders")
        if program == r.args.binary:
            done = net.tool("anchor", *s.genesis, "--status", s.status_port())
            s.claim("U1", done.returncode == 0, "an anchor: " + done.stderr[-300:])
        r.follow()
    gently = lambda: each(net.processes[::-1], lambda p: p.kill(signal.SIGTERM))
    pruned = lambda v: not os.path.exists(first[v])
    first = {v: min(glob.glob(v.data + "/log/*.journal")) for v in r.all}
    with r.fault("nine begin to prune", "O4", within=20):
        for v in r.all[7:]:
            v.kill()
            config = Path(v.flag("--config"))
            config.write_text(config.read_text().replace("# archives = []", f"archives = {[x.id for x in r.archives]}"))
    s.claim("U6", until(lambda: all(map(pruned, r.all[7:])), 60), "the old program prunes")
    keys = [items[0]["key"] for op, items in s.c.sent[1][:40] if op == "transfers"]
    receipts = lambda: [answer for key in keys for status, answer in [s.c.call(s.c.writer[1], "receipt", f"/v1/transfers/{key}/receipt", wait=10)] if status == 200]
    issued, stale = receipts(), [r.all[6], r.all[15]]
    with r.fault("the old program switches to protocol 5", "O7", "B2"):
        s.enact("--protocol", "5")
    with r.fault("to the new program", "O4", "B2", within=20):
        each(stale, Process.kill)
        each(stale, Process.backup)
        change_to(r.args.binary, gently)
    time.sleep(2 * s.epoch)
    with r.fault("back to the old program", "O4", "B2", within=20):
        change_to(r.args.old, gently)
    s.claim("U2", s.pays(s.payer), "the old program pays again")
    with r.fault("to the new program, after a crash of the old", "O4", "B2", within=20):
        for v in r.archives:  # with an even seed, their operators overlook retention.whole
            v.command += ["--set=retention.keep=2s"] + ["--set=retention.whole=true"] * (r.args.seed % 2)
        change_to(r.args.binary, lambda: power_cut(r))
    r.clients.spawn(s.pay_with_receipts)
    with r.fault("a switch while three are down is refused", "O1"):
        each(r.all[8:11], Process.kill)
        position, why = s.amend("--protocol", "6")
        s.claim("U3", not position and why[0] == "submit", f"it is refused: {why}")
    with r.fault("a switch, with the seal's leader dead, a blackout before it is in force, and two asleep", "O7", "B2"):
        s.enact("--protocol", "6", wait=False)
        away = seal_order(s)[:3]
        power_cut(r)
        each([p for p in net.processes if p not in away], Process.start)
        s.claim("U4", until(lambda: [x["protocol"] for x in net.seen.values()] == [6] * 13, 60), "the switch comes into force")
    s.claim("U4", all(x["protocol"] == 6 for x in net.seen.values()), "those who slept have switched")
    with r.fault("the old program is put back on folders that have switched", "O1"):
        for p in (r.all[0], r.all[9], s.c.of[0][1]):
            p.kill(signal.SIGTERM)
            before = files(p.data)
            command = [r.args.old] + p.command[1:]
            done = subprocess.run(["timeout", "10", *command], capture_output=True, text=True, env=os.environ | p.env)
            lost = before.items() - files(p.data).items()
            s.note(f"537f0ad on the folder of {p.name}: code {done.returncode}, {len(lost)} files changed or lost: {done.stderr[-200:]}")
            if p in r.all:
                s.claim("U5", done.returncode == 1 and not lost, f"{p.name} turns it away, and keeps its files")
    s.dropped()
    with r.fault("folders of the old program return, and an archive and another are wiped", "O3", "B2"):
        each(stale, Process.roll_back)
        each(wiped := [r.all[1], r.all[8]], Process.wipe)
        s.complete(stale + wiped, "U6")
    s.dropped()
    s.readable("across the switch", "U6")
    again = receipts()
    s.claim("U1", issued and len(again) >= len(issued), f"{len(again)} of {len(issued)} old receipts are given again")
    for receipt in issued + again:
        s.verifies("U1", receipt)


@scenario(epoch="8s", shape="2x7", rate=LIGHT)
def seal(r):
    """Liars come to lead the seal while they are still honest. Then minorities with its leader, and blackouts in a change of view."""
    s, flag = Keeper(r), Path(r.net.dir, "lie")
    r.clients.spawn(s.pay_with_receipts)
    for lies in ("stall", "equivocate,forge", "censor,fence", "withhold,swallow", "crawl", "slow,early", "idle,deaf", "junk,phantoms,greet,attendance"):
        with r.fault("the seal's leader and its successor lie: " + lies, "B10", "B14", "B8"):
            r.lie(liars := seal_order(s)[1:3], lies, "--while", str(flag))
            for _ in range(len(r.all)):
                r.net.all_vote(30)
                if (leader := seal_order(s)[0]) in liars:
                    break
                leader.kill()
                leader.start()
            assert leader in liars, "no liar came to lead"
            flag.touch()
            with r.quick("E1", (r.f + 2 + 1) * 2.4 + 0.8 + 0.4):
                time.sleep(15)
            s.note(f"{lies}: a liar {'still leads' if seal_order(s)[0] in liars else 'no longer leads'} after 15 s")
            flag.unlink()
    for _ in range(2 * r.net.isolated):
        with r.fault("the seal's leader and its successors are cut off, with a gateway", "O6", "B8"):
            r.net.partition(seal_order(s)[:r.f] + [cut := s.c.of[1][1]])
            with r.quick("E2", 3.2), r.span("dark", gateways=[cut.name]):
                time.sleep(12)
        with r.fault("the leader's side is one short of a quorum, and the sides keep changing", "O6", "B8"):
            for _ in range(4):
                r.net.partition(r.rng.sample(seal_order(s)[1:], r.spare + 1))
                with r.span("no-quorum"):
                    time.sleep(r.rng.uniform(2, 5))
                r.net.heal()
                time.sleep(r.rng.uniform(0.1, 1.5))
    for _ in range(3):
        with r.fault("a blackout in a change of view; the leader stays away, and its successor is wiped", "O5", "B2"):
            leader, heir = seal_order(s)[:2]
            leader.pause()
            time.sleep(r.rng.uniform(0.2, 0.6))
            power_cut(r)
            heir.wipe()
            each([p for p in r.net.processes if p is not leader], Process.start)
            s.claim("E3", s.pays(s.payer, 20), "the log moves within 20 s")
