"""Going on from what is left: a mixed fleet, committees short of votes, old blocks, cut checkpoints, snapshots and backups."""
import csv
import json
import os
import shutil
import signal
import time
from pathlib import Path

from combined import Wider
from controls import Tokens, repeating
from lasting import Keeper
from more import LIGHT, Operator, instant_payments
from net import Process, fetch, until
from scenarios import each, ordeal, power_cut, scenario

GAP = 10 ** 12  # positions that a restart order leaves out


def stuttering(r, some):
    """Each stands still again and again, for about as long as the seal's leader may wait."""
    def stutter(v):
        v.pause()
        time.sleep(r.rng.uniform(0.05, 0.9))
        v.resume()
        time.sleep(r.rng.uniform(0.05, 0.5))
    return repeating(r, *[lambda v=v: stutter(v) for v in some])


def short_of_votes(r, s):
    """The longest wait with one lane's committees beyond f: an epoch, and then the bound."""
    return r.quick("E4", s.epoch + (r.f + 2) * 2.4 + 1)


@scenario(shape="3x22", rate=1500)
def near_quorum(r):
    """Committees have no vote to spare, and one or two of the rest are late or missing. The seal's leader waits for one vote from 10 members on, and for two from 22."""
    s = Operator(r)
    for what, stop in (("are dead", lambda some: each(some, Process.kill)), ("withhold their commits", lambda some: r.lie(some, "withhold")))[:2 if r.args.liar else 1]:
        for late, committees in ((1, r.spare // (r.f + 1)), (2, r.spare // (r.f + 2))):
            with r.fault(f"in {committees} committees f {what}, and {late} more stutter", "O6", "B8"):
                members = [r.rng.sample(c, r.f + late) for c in r.rng.sample(r.net.committees(), committees)]
                stop([v for c in members for v in c[:r.f]])
                with short_of_votes(r, s), stuttering(r, [v for c in members for v in c[r.f:]]):
                    time.sleep(12)
    with r.fault("one committee lacks one vote and another two, and the seal's leader dies", "O1", "B8"), short_of_votes(r, s):
        a, b = r.rng.sample(r.net.committees(), 2)
        each(r.rng.sample(a, r.f + 1) + r.rng.sample(b, r.f + 2), Process.kill)
        time.sleep(5)
        r.net.seal_leader().kill()
        time.sleep(8)


@scenario(epoch="6s", shape="3x10", rate=LIGHT, old=5)
def rolling(r):
    """By docs/upgrading.md, from 537f0ad and protocol 5, while payments of every kind go on."""
    net, s, keeper = r.net, Tokens(r, {"before": 0, "after": 0}), Keeper(r)
    authority = Wider(r).authority
    r.clients.spawn(keeper.pay_with_receipts)

    def replace(p, program):
        p.kill(signal.SIGTERM)
        p.command[0] = program
        p.start()
        s.claim("U7", until(lambda: fetch(p.url.removesuffix("/status") + "/readyz")[0] == 200, 30, 0.05), f"{p.name} is ready on the other program")

    def roll(validators, program=r.args.binary):
        with r.fault(f"{len(validators)} validators change their program, one at a time", "O1"), r.quick("U7", 4):
            each(validators, lambda v: replace(v, program))
    with instant_payments(r):
        order = r.rng.sample(r.all, len(r.all))
        half = len(order) // 2
        roll(order[:half])
        with r.fault("the authority's gateways and the first of each processor are replaced", "P16"):
            each(authority + net.gateways[:3], lambda g: replace(g, r.args.binary))
        net.binary = r.args.binary
        done = s.revoke("before")
        s.claim("U7", done.returncode == 1, f"no revocation has a position before the switch: {done.stdout}")
        ordeal(r)
        roll(order[:2], r.args.old)
        roll(order[:2] + order[half:])
        with r.fault("the other gateways and the audit are replaced", "P16"):
            each(net.gateways[3:], lambda g: replace(g, r.args.binary))
            r.follower.terminate()
            r.follower.wait()
            r.follow()
        with r.fault("the switch comes into force while committees lack a vote or two", "O7", "B8"):
            s.enact("--protocol", "6", wait=False)
            a, b = (r.rng.sample(c, r.f + late) for c, late in zip(r.rng.sample(net.committees(), 2), (1, 2)))
            each(a[:r.f] + b[:r.f], Process.kill)
            with short_of_votes(r, s), stuttering(r, a[r.f:] + b[r.f:]):
                s.claim("U4", until(lambda: {x["protocol"] for x in net.seen.values()} == {6}, 60), "the switch comes into force")
                time.sleep(8)
        s.dead(["before"], "after the switch, since a gateway's file had revoked it")
        with r.fault("under protocol 6, a quarter lose their disks in a blackout, while a token is revoked", "O5", "B2"):
            revoking = r.record.spawn(s.revoke_in_use, "after")
            time.sleep(r.rng.uniform(0, 0.4))
            power_cut(r)
            each(r.quarter(), Process.wipe)
        revoking.join()
    keeper.readable("across the switch", "U1")


@scenario(epoch="3s", shape="4x4", rate=1000)
def followers(r):
    """Every gateway starts on an empty folder at one moment, so that validators read each old block once for several processors."""
    s = Keeper(r)
    Wider(r)
    r.clients.spawn(s.pay_with_receipts)
    time.sleep(15)

    def forget():
        each(r.net.gateways, Process.wipe)
        each(r.net.gateways, Process.start)

    def read_all():
        def read(g):
            s.claim("R5", until(lambda: s.c.stream(g, 0, 2)[0] == 200, 90), f"{g.name} gives its events from the first")
        each([r.record.spawn(read, g) for g in r.net.gateways[:3]], lambda t: t.join())
    ordeal(r, before=forget, meanwhile=read_all)
    s.readable("at the end", "R5")


@scenario(epoch="2s", shape="4x4", rate=LIGHT, keep="2s")
def cut_checkpoints(r):
    """Checkpoints' files are cut short under running validators, which drop the blocks that those replace."""
    s, cuts = Keeper(r), []
    Wider(r)
    r.clients.spawn(s.pay_with_receipts)

    def cut(some, finished):
        folder = Path(r.rng.choice(some).data, "checkpoints")
        for file in folder.glob("*.chunks"):
            try:
                if (finished or not any(folder.glob(file.stem + "-*.manifest"))) and (size := file.stat().st_size):
                    os.truncate(file, r.rng.choice([r.rng.randrange(size), max(0, size - r.rng.randint(1, 2000))]))
                    cuts.append(finished)
            except FileNotFoundError:
                pass
        time.sleep(0.1 if finished else 0.02)
    for finished, some in ((False, r.all), (True, r.quarter()), (False, r.all)):
        what = "a quarter's checkpoints are cut" if finished else "everyone's checkpoints are cut while they are written"
        with r.fault(what + ", and then all are killed", "O3", "B2"):
            with repeating(r, lambda: cut(some, finished)):
                time.sleep(14)
            power_cut(r)
        with r.fault(what + ", and a quarter are wiped", "O2", "B2"), repeating(r, lambda: cut(some, finished)):
            time.sleep(5)
            each(wiped := r.quarter(), Process.wipe)
            each(wiped, Process.start)
            time.sleep(6)
        s.complete(r.all, "R6")
    s.claim("R6", set(cuts) == {False, True}, f"{cuts.count(False)} unfinished files were cut, and {cuts.count(True)} of any kind")
    s.note(f"{len(cuts)} cuts")
    s.dropped()
    s.readable("after the cuts", "R6")


def stands_still(s, promise, seconds, waits, when):
    """Nobody votes, and most say what they wait for."""
    with s.r.span("no-quorum"):
        voted = until(lambda: [v.id for v in s.r.all if (v.status() or {}).get("voting")], seconds)
    s.claim(promise, not voted, f"{voted} vote {when}")
    if waits:
        said = [((v.status() or {}).get("waits") or {}).get("for") for v in s.r.all]
        s.claim(promise, 2 * said.count(waits) > len(said), f"{when}, validators wait for {said}")


@scenario(shape="2x4", rate=LIGHT)
def witnesses(r):
    """After a blackout the fleet waits for three of its five processors. They keep it from going on from snapshots that nothing else shows."""
    s = Operator(r)
    gateways = lambda *processors: [g for g in r.net.gateways if g.processor in processors]
    marks = lambda: {p: p.read_bytes() for p in Path(r.net.dir).rglob("voted-*")}
    with r.fault("a blackout, after which processors come back one by one", "O4", "B2", within=20):
        power_cut(r)
        each(r.all + gateways(0, 2), Process.start)
        stands_still(s, "R1", 10, "processors", "with two processors of five")
        each(gateways(3), Process.wipe)
        each(gateways(3), Process.start)
        stands_still(s, "R1", 6, "processors", "with a third on an empty folder")
        each(gateways(4), Process.start)
        s.claim("R1", s.pays(s.payer, 20), "the log moves once a third has started on its own folder")
    for _ in range(2):
        with r.fault("every machine is set back to a snapshot", "O4", "B2", within=20):
            each(r.all, Process.pause)
            for v in r.all:  # a snapshot keeps the stamp's inode
                shutil.copytree(v.data, v.data + ".snapshot", copy_function=lambda a, b: os.link(a, b) if "/stamp-" in a else shutil.copy2(a, b))
            old = marks()
            each(r.all, Process.resume)
            time.sleep(r.rng.uniform(3, 8))
            power_cut(r)
            true = marks()
            for v in r.all:
                os.rename(v.data, v.data + ".true")
                os.rename(v.data + ".snapshot", v.data)
            each(old, lambda p: p.write_bytes(old[p]))
            each(gateways(3, 4), Process.wipe)
            each(r.all + gateways(3, 4), Process.start)
            stands_still(s, "R2", 8, "processors", "from snapshots, with two processors that have forgotten the log")
            each(r.net.gateways, Process.start)
            stands_still(s, "R2", 8, None, "from snapshots, with all processors")
            for v in r.all:
                since_start = Path(v.log).read_text().rpartition("msg=started")[2]
                s.claim("R2", "journal_old" in since_start or "disks_old" in since_start, f"{v.name} logs that its disk is old")
            each(r.all, Process.kill)
            each(r.all, lambda v: v.start("--trust-journal", "--waive-silent"))
            stands_still(s, "R2", 12, "operators", "from snapshots, with --trust-journal and --waive-silent")
            power_cut(r)
            for v in r.all:
                shutil.rmtree(v.data)
                os.rename(v.data + ".true", v.data)
            each(true, lambda p: p.write_bytes(true[p]))


@scenario(epoch="4s", shape="2x4", bare=["--processors", 4, "--gateways", 4, "--accounts", 4000])
def order(r):
    """All but one validator go back to backups under load, and a restart order gives up the rest. The judge takes no gap in positions, so this judges its own calls."""
    net, claim, rng, sent, first = r.net, r.record.claim, r.rng, {g: [] for g in r.net.gateways}, {}
    genesis, path = ["--genesis", net.genesis_file], lambda name: os.path.join(net.dir, name)

    def post(g, items):
        status, _, text = fetch(g.url + "/v1/transfers?wait=2s", "POST", json.dumps({"transfers": items}), g.token, 10)
        r.record.write("plain-call", gw=g.name, items=items, status=status, answer=text)
        return {x["key"]: x["position"] for x in json.loads(text)["results"] if x["status"] == "committed"} if status == 200 else {}

    def pay(g):
        items = [{"key": str(rng.getrandbits(63)), "from": f"{g.processor}:{rng.randrange(1000)}", "to": f"{(g.processor + 1) % 4}:7", "amount": "1"} for _ in range(10)]
        sent[g] += items
        first.update(post(g, items))
        time.sleep(0.05)

    def tool(*args):
        done = net.tool(*args)
        assert done.returncode == 0, f"{args}: {done.stderr}"
    survivor, *restored = rng.sample(r.all, len(r.all))
    with r.fault("backups, and a restart order", "O5"):
        with repeating(r, *[lambda g=g: pay(g) for g in net.gateways]):
            time.sleep(6)
            each(restored, Process.backup)
            time.sleep(6)
            g = net.gateways[0]
            receipt = fetch(f"{g.url}/v1/transfers/{next(x['key'] for x in sent[g][::-1] if x['key'] in first)}/receipt", token=g.token)[2]
            Path(path("lost.json")).write_text(receipt)
            tool("verify", *genesis, path("lost.json"))
            power_cut(r)
        for v in restored:
            v.roll_back()
            tool("node", "mark-restored", "--config", v.flag("--config"))
        each(restored + net.gateways, Process.start)
        time.sleep(8)
        claim("R3", not any(v.status()["voting"] for v in restored), "restored validators do not vote by themselves")
        kept, highest = max((v.status()["position"], v.id) for v in restored)
        approvals = [path(f"approval-{n}.json") for n in range(net.genesis["threshold"])]
        tool("amend", "propose", *genesis, "--status", r.all[highest].url.removesuffix("/status"), "--restart", "--out", path("proposal.json"))
        for n, approval in enumerate(approvals):
            tool("amend", "approve", path("proposal.json"), *genesis, "--key", path(f"keys/operator-{n}.key"), "--out", approval)
        tool("amend", "order", path("proposal.json"), *approvals, *genesis, "--out", path("order.json"))
        for g in net.gateways:
            g.lying = True  # it is to exit
        for v in restored:
            v.kill()
            v.command += ["--restart", path("order.json")]
            v.start()
        time.sleep(rng.uniform(0, 2))
        each(restored, Process.kill)
        each(restored, Process.start)
        claim("R4", until(lambda: not any(g.child for g in net.gateways), 40), "gateways that had seen lost blocks exit")
        tool("anchor", *genesis, "--from", path("order.json"))
        each(net.gateways, Process.wipe)
        each(net.gateways, Process.start)
        claim("R3", net.all_vote(40, restored) is not None, "the log goes on under the order")
    claim("R3", os.path.exists(survivor.data + "/given-up-1"), "the validator that had the lost blocks has put them aside")
    claim("R4", net.tool("verify", *genesis, path("lost.json")).returncode == 1, "a lost payment's receipt is refused")
    second = {}

    def again(g):
        def rest():
            second.update(post(g, left) if (left := [x for x in sent[g] if x["key"] not in second][:100]) else {})
            return not left
        claim("R3", until(rest, 90, 0.02), f"{g.name} answers every key again")
    with r.fault("everything is killed while all keys are sent again", "O4", "B2", within=20):
        senders = [r.record.spawn(again, g) for g in net.gateways]
        time.sleep(rng.uniform(1, 2))
        power_cut(r)
    each(senders, lambda t: t.join())
    lost = [key for key in first if first[key] > kept]
    r.record.write("note", what=f"the order kept {len(first) - len(lost)} confirmed payments, and gave up {len(lost)}")
    for key, at in first.items():
        claim("R3", second.get(key) == at if at <= kept else second.get(key, 0) > kept + GAP, f"key {key} was at {at}, and is at {second.get(key)}; {kept} were kept")
    for v in (survivor, restored[0]):
        tool("audit", "--dir", net.dir, "--validator", v.id, "--entries", path(f"{v.name}.csv"))
        with open(path(f"{v.name}.csv"), newline="") as f:
            logged = [(e["key"], int(e["position"])) for e in csv.DictReader(f) if e["kind"] == "transfer"]
        claim("R3", lost and sorted(logged) == sorted(second.items()), f"{v.name} has each key once, where its answer says")
