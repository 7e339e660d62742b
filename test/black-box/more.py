"""Scenarios for the requests and faults behind the known bugs. Each has a small fleet of its own, under the usual clients."""
import contextlib
import glob
import json
import os
import re
import resource
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import time
import uuid
import xml.etree.ElementTree
from urllib.parse import urlsplit

from clients import OPENING, QUIET, dated_key, stamp
from judge import cents, tag
from net import Process, fetch, now, tolerated, until
from scenarios import each, power_cut, scenario
from scripts import Script, message

LIGHT = 300


class Operator(Script):
    def __init__(self, r):
        super().__init__(r)
        self.net, self.genesis = r.net, ["--genesis", r.net.genesis_file]
        self.epoch = r.net.params["epoch_rounds"] * r.net.params["round_ns"] / 1e9

    def path(self, name):
        return os.path.join(self.net.dir, name)

    def note(self, what):
        self.r.record.write("note", what=what)

    def at(self, g):
        return ["--url", g.url, "--token", g.token]

    def answer(self, g, items, seconds=30, op="transfers"):
        """Sends the same to one gateway until it is final. Gives None if it never is."""
        def once():
            results = self.c.post(g, op, items)
            return results if isinstance(results, list) and all(x["status"] != "pending" for x in results) else None
        return until(once, seconds)

    def outcome(self, p: int, op: str, item: dict) -> str | int:
        """Sends one entry under a new key until it is final. Gives its outcome, or the status that refuses it."""
        results = self.c.settle(p, op, [item | {"key": dated_key(self.rng, now())}], self.rng)
        return results[0].get("outcome") if isinstance(results, list) else results

    def pays(self, g, seconds=30):
        """A key may outgrow a horizon of 5 s while its gateway starts. The next then has what time is left; G1 judges the refusal."""
        end = now() + seconds
        while True:
            results = self.answer(g, [self.transfer(g.processor, 60, 3 if g.processor != 3 else 4, 1)], end - now())
            if not results or results[0]["status"] != "forgotten" or now() > end:
                return bool(results) and results[0].get("outcome") == "posted"

    def balance(self, g, index):
        """An answer in XML need not name the last position that it rests on, so this asks for all that any validator has."""
        time.sleep(0.2)
        self.c.high[g.processor] = max([self.c.high[g.processor]] + [(v.status() or {}).get("position", 0) for v in self.net.validators])
        return super().balance(g, index)

    def status_port(self):
        return until(lambda: next((v.url.removesuffix("/status") for v in self.net.validators if v.back), None), 30)

    def amend(self, *changes, through=None, wait=True, risks=()):
        """By the guide. Gives (position, None), or (None, (step, why))."""
        tool, proposal = self.net.tool, self.path("proposal.json")
        approvals = [self.path(f"approval-{n}.json") for n in range(self.net.genesis["threshold"])]
        for old in [proposal] + approvals:
            if os.path.exists(old):
                os.remove(old)
        steps = [["propose", "--status", self.status_port(), *changes, "--out", proposal]]
        steps += [["approve", proposal, "--key", self.path(f"keys/operator-{n}.key"), "--out", a] for n, a in enumerate(approvals)]
        steps += [["submit", proposal, *approvals, *self.at(through or self.payer), *risks, "--json"]]
        for step in steps:
            done = tool("amend", *step, *self.genesis, timeout=60)
            if done.returncode:
                return None, (step[0], done.stderr.strip()[-250:])
        position = int(re.search(r'"position":\s*(\d+)', done.stdout)[1])
        named = lambda flag: [int(changes[n + 1]) for n, c in enumerate(changes) if c == flag]
        limit = lambda name: [[int(p), int(n or 0)] for p, n in re.findall(rf"(\d+)=\S*{name}:(\d*)", " ".join(changes))]
        self.r.record.write("decree", position=position, suspend=named("--suspend"), reinstate=named("--reinstate"), largest=limit("largest_payment"), daily=limit("daily_outflow"))
        if wait:
            time.sleep(1)
            pending = lambda: json.loads(fetch(self.status_port() + "/plan")[2])["pending"]
            self.claim("O7", until(lambda: not pending(), 3 * self.epoch + 10), f"{changes} comes into force")
        return position, None

    def enact(self, *changes, **more):
        position, why = self.amend(*changes, **more)
        self.claim("O7", position, f"the amendment {changes}: {why}")
        return position

    def move(self, v, port=None):
        port = port or self.net.free_port()
        self.enact("--move", f"{v.id}=127.0.0.1:{port}")
        v.kill(signal.SIGTERM)
        v.command = [c for c in v.command if not c.startswith("--set=listen=")] + [f"--set=listen=127.0.0.1:{port}"]
        self.net.ports[v] = str(port)
        v.start()
        self.claim("O7", self.net.all_vote(40) is not None, f"all vote after {v.name} has moved")

    def new_keys(self, name, operator=0):
        """A validator's keys, endorsed by its operator. Gives the descriptor, the key and the port."""
        folder, port = self.path("new-" + name), self.net.free_port()
        os.makedirs(folder)
        shutil.copy(self.path(f"keys/operator-{operator}.key"), folder + "/operator.key")
        done = self.net.tool("keygen", "validator", name, *self.genesis, "--dir", folder, "--region", "local", "--address", f"127.0.0.1:{port}", "--descriptor", folder + "/new.json")
        assert done.returncode == 0, done.stderr
        return folder + "/new.json", f"{folder}/validator-{name}.key", port

    def joiner(self, name, key, port):
        config, data, http = self.path(name + ".toml"), self.path("data/" + name), self.net.free_port()
        done = self.net.tool("configure", *self.genesis, "--status", self.status_port(), "--key", key, "--data-dir", data, "--http", f"127.0.0.1:{http}", "--out", config)
        assert done.returncode == 0, done.stderr
        with open(config) as f:
            number = int(re.search(r"^id = (\d+)", f.read(), re.M)[1])
        v = Process(self.net, f"validator-{number}", dict(command=[self.net.binary, "node", "--config", config], data_dir=data, id=number,
                                                         status_url=f"http://127.0.0.1:{http}/status", env=["GOMAXPROCS=1", "TIDEWATER_THREADS=1"]))
        self.net.ports[v] = str(port)
        return v

    def audit(self, *more, timeout=90):
        done = self.net.tool("audit", "--dir", self.net.dir, "--json", *more, timeout=timeout)
        return done, json.loads(done.stdout) if done.returncode == 0 else {}

    def height(self):
        return max(x["position"] for x in self.net.seen.values())


def set_flag(p, flag, value):
    p.command[p.command.index(flag) + 1] = value


# Amendments.

@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def moved(r):
    """H5: the founders move one by one, and gateways start again after each."""
    s = Operator(r)
    home, (none, short, long) = dict(r.net.ports), s.c.of[2]
    with r.fault("the founders move, and gateways restart", "O7"):
        position, why = s.amend("--quota", "4=open_holds:1000", through=long)
        s.claim("N1", position, f"an amendment through a gateway with a horizon: {why}")
        for v in r.all[1:]:
            s.move(v)
            s.payee.kill()
            s.payee.start()
            s.claim("O7", s.pays(s.payee), f"a gateway that restarts after {v.name} has moved pays within 30 s")
        for g in (none, short, long):
            g.wipe()
            g.start()
        for g in (short, long, none):
            s.claim("O7", ok := s.pays(g), f"with one founder left, the wiped {g.name} pays within 30 s")
            s.claim("P16", ok, f"with one founder left, the wiped {g.name} pays within 30 s")
        s.move(r.all[0])
        time.sleep(3)
        s.payee.kill(signal.SIGTERM)
        s.payee.start()
        s.claim("O7", s.pays(s.payee), "when all founders have moved, a gateway that restarts with its folder intact pays within 30 s")
        each(r.all, Process.kill)
        each(r.all, Process.start)
        s.claim("O4", r.net.all_vote(30) is not None, "when all founders have moved, the validators resume after a blackout")
        s.move(r.all[0], home[r.all[0]])  # the last checks start from genesis alone


@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def roster(r):
    """Validators are added, re-keyed and removed, with a blackout and wiped disks between. Old keys keep running."""
    s, net = Operator(r), r.net
    close, pay = {"account": f"0:{QUIET + 70}"}, {"from": f"0:{QUIET + 71}", "to": f"0:{QUIET + 70}", "amount": "7"}
    got = [s.outcome(0, "closures", close), s.outcome(0, "transfers", {"from": pay["to"], "to": pay["from"], "amount": str(OPENING)}), s.outcome(0, "closures", close),
           s.outcome(0, "freezes", {"account": pay["from"], "frozen": True}), s.outcome(0, "permits", pay)]
    s.claim("C6", got == ["not_empty", "posted", "closed", "posted", "posted"], f"a closure and a permit: {got}")
    with r.fault("add a validator", "O7"):
        descriptor, key, port = s.new_keys("fifth")
        s.enact("--add", descriptor)
        net.validators.append(s.joiner("fifth", key, port))
    with r.fault("kill everything while an amendment is pending", "O7", "O4", "B2", within=20):
        s.enact("--quota", "4=open_holds:999", "--limit", "4=largest_payment:500", wait=False)
        power_cut(r)
    time.sleep(2 * s.epoch)
    with r.fault("re-key a validator", "O7"):
        v = r.all[0]
        descriptor, key, port = s.new_keys("again")
        s.enact("--rekey", f"{v.id}={descriptor}")
        time.sleep(3)
        v.kill()
        v.command += [f"--set=key={key}", f"--set=listen=127.0.0.1:{port}"]
        net.ports[v] = str(port)
    with r.fault("remove a validator, which keeps running, and wipe another and the gateways", "O7", "O2"):
        gone = r.all[3]
        s.enact("--remove", str(gone.id))
        gone.lying = True  # it may exit
        net.validators.remove(gone)
        net.processes.remove(gone)
        for p in [r.all[2]] + net.gateways[:3]:
            p.wipe()
    gone.kill()
    for g in net.gateways[:3]:
        s.claim("O7", s.pays(g), f"the wiped {g.name} pays after the changes")
    got = [s.outcome(0, "transfers", pay), s.outcome(0, "closures", close | {"reopen": True}), s.outcome(0, "transfers", pay), s.outcome(0, "transfers", pay),
           s.outcome(4, "transfers", s.transfer(4, 70, 3, 501))]
    s.claim("C6", got == ["account_closed", "posted", "posted", "account_frozen", "over_payment_limit"], f"the controls, after all that: {got}")


def in_force(s, at=None):
    time.sleep(1)
    until(lambda: not json.loads(fetch((at or s.r.all[0]).url.removesuffix("status") + "plan")[2])["pending"], 15)


def start_joiners(s, new):
    s.r.all += [s.joiner(name, key, port) for name, (_, key, port) in new.items()]
    each(s.r.all, Process.start)
    time.sleep(2 * s.epoch)
    s.claim("O7", moves := s.pays(s.payer, 40), f"the log moves within 40 s once the {len(new)} new validators are up")
    if not moves:  # so that the rest can be judged
        s.r.all[-1].kill()
        s.r.all[-1].start("--trust-journal")


@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def joiners(r):
    """H6: three are added to four. Either the tools refuse, or the log moves once they are up."""
    s = Operator(r)
    new = {name: s.new_keys(name) for name in ("a", "b", "c")}
    with r.fault("add three validators to four", "O7", within=30):
        position, why = s.amend(*[x for d, _, _ in new.values() for x in ("--add", d)], wait=False)
        s.note(f"adding three to four: {position or why}")
        if position:
            in_force(s)
            start_joiners(s, new)


@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def stacked(r):
    """H6: the same, by three amendments. Nobody joins until the last is in force."""
    s, new = Operator(r), {}
    with r.fault("add three validators to four, one by one", "O7", within=30):
        for name in ("a", "b", "c"):
            keys = s.new_keys(name)
            position, why = s.amend("--add", keys[0], wait=False)
            s.note(f"adding {name}: {position or why}")
            if position:
                new[name] = keys
                in_force(s)
        start_joiners(s, new)


def rekey(s, v):
    descriptor, key, port = s.new_keys(f"again-{v.id}", s.net.genesis["validators"][v.id]["operator"])
    assert s.enact("--rekey", f"{v.id}={descriptor}"), "the amendment was refused"
    v.kill()
    v.command += [f"--set=key={key}", f"--set=listen=127.0.0.1:{port}"]
    s.net.ports[v] = str(port)
    v.start()
    s.claim("O7", s.net.all_vote(40) is not None, f"all vote after {v.name} has a new key")


@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def rekeyed(r):
    """H5: all founders but one get new keys, and that one loses its disk."""
    s, v = Operator(r), r.all[0]
    with r.fault("re-key three of four, and wipe the fourth", "O7"):
        each(r.all[1:], lambda other: rekey(s, other))
        v.wipe()
        v.start()
        s.claim("O2", alone := s.net.all_vote(60) is not None, "a wiped validator, whose peers all have new keys, votes within 60 s with no other help")
        if not alone:  # by the guide, so that the rest can be judged
            v.wipe()
            with open(v.data + "/roster.json", "w") as f:
                f.write(fetch(s.status_port() + "/plan")[2])


@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def retired(r):
    """W8: three of four get new keys. The old keys then go on with the old log, at the old addresses. No present validator lies."""
    s, net = Operator(r), r.net
    with r.fault("copy the validators' disks", "O4"):
        each(r.all, Process.kill)
        each(r.all, Process.backup)
    ghosts = []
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
            time.sleep(5)
            g = s.c.of[4][0]
            g.kill()
            g.start()
            s.claim("O7", s.pays(g), "beside the old keys' log, a gateway that restarts with its folder intact pays")
            fresh = net.standby(g, "fresh")
            for _ in range(4):  # the judge looks for each answer in the true log
                fresh.wipe()
                fresh.start()
                s.note(f"beside the old keys' log, a gateway with an empty folder answered {s.answer(fresh, [s.transfer(4, 64, 3, 1)], 8)}")
            dismiss(r, fresh)
        finally:
            each(ghosts, Process.kill)


# Retention.

def retain(s, archives):
    """Gives whether the validators take this setting. They are restarted one at a time."""
    files = {}
    for v in s.r.all:
        with open(v.flag("--config")) as f:
            text = re.sub(r"(?m)^(archives|keep|segment_kib) = .*\n", "", f.read())
        ids = [a.id for a in archives]
        files[v] = "segment_kib = 64\n" + (text if v in archives else text.replace("[retention]\n", f'[retention]\narchives = {ids}\nkeep = "1s"\n'))
        with open(v.flag("--config") + ".new.toml", "w") as f:
            f.write(files[v])
        if s.net.tool("node", "check", "--config", f.name).returncode:
            return False
    for v in s.r.all:
        os.replace(v.flag("--config") + ".new.toml", v.flag("--config"))
    s.r.archives = archives
    with s.r.fault("restart all with retention", "O4"):
        each(s.r.all, lambda v: v.kill(signal.SIGTERM))
    return True


def has_pruned(s, v):
    return s.audit("--validator", v.id, "--until", 1, "--patience", "2s")[0].returncode == 1


def fewest_archives(s, spare=0):
    """Names as few archives as let anything be pruned."""
    for n in range(2, len(s.r.all) - 1):
        if retain(s, s.r.all[-n - spare:]) and until(lambda: has_pruned(s, s.r.all[0]) and has_pruned(s, s.r.all[1]), 25, 2):
            s.note(f"blocks are pruned with {n + spare} archives")
            return s.r.archives
    raise RuntimeError("nothing was ever pruned")


def complete(v):
    status = v.status()
    return status and status["complete"] and status["voting"]


def history_is_whole(s, promises, after):
    at = s.height()
    done, result = s.audit("--until", at, "--patience", "20s")
    for promise in promises:
        s.claim(promise, result.get("position") == at, f"after {after}, the log cannot be read from genesis: {done.stderr.strip()[-250:]}")
    return result.get("position") == at


@scenario(epoch="3s", shape="1x7", rate=LIGHT)
def retention(r):
    """Pruning validators and an archive are wiped; then the archives move (H5)."""
    s = Operator(r)
    archives = fewest_archives(s, spare=1)
    with r.fault("wipe two validators that prune", "O2"):
        each(r.all[:2], Process.wipe)
    with r.fault("wipe an archive and the gateways", "O2", "P16"):
        each([archives[0]] + r.net.gateways[:3], Process.wipe)
    s.claim("N2", until(lambda: complete(archives[0]), 60) and not has_pruned(s, archives[0]), "a wiped archive has the whole log again within 60 s")
    history_is_whole(s, ["B2", "N2"], "wiping an archive")
    home = dict(r.net.ports)
    with r.fault("the archives move, and a gateway is wiped", "O7"):
        each(archives, s.move)
        s.payee.wipe()
        s.payee.start()
        ok = s.pays(s.payee, 40)
        for promise in ("O7", "P16"):
            s.claim(promise, ok, "with retention, a wiped gateway pays within 40 s after the archives have moved")
        history_is_whole(s, ["A5"], "moving the archives")
        if not ok:  # so that the rest can be judged
            for v in archives[:2]:
                s.move(v, home[v])


@scenario(epoch="3s", shape="1x7", rate=LIGHT)
def lost_archives(r):
    """D2: no more disks are lost than may lie, but they are archives."""
    s = Operator(r)
    lost = fewest_archives(s)[-tolerated(len(r.all)):]
    with r.fault("wipe f archives", "O2", "B2"):
        each(lost, Process.wipe)
    until(lambda: all(map(complete, lost)), 30)
    if not history_is_whole(s, ["B2", "N2"], f"{len(lost)} disks of {len(r.all)} were lost"):
        r.ruined = True


@scenario(epoch="3s", shape="1x10", rate=LIGHT)
def unarchived(r):
    """D1: two archives are down and empty, and the others are wiped one at a time, each when the last says complete."""
    s = Operator(r)
    wipe_in_turn(s, next(r.all[-n:] for n in range(2, 9) if retain(s, r.all[-n:])))


@scenario(epoch="3s", shape="1x7", rate=LIGHT)
def pruned(r):
    """D1: the same once blocks have been pruned, with one archive down and empty. The other archives are wiped too."""
    s = Operator(r)
    wipe_in_turn(s, fewest_archives(s), down=1)


def wipe_in_turn(s, archives, down=2):
    r = s.r
    with r.fault(f"wipe all others in turn, with {down} of the archives down", "O2", "B2"):
        each(archives[-down:], Process.wipe)
        time.sleep(20)
        for v in r.all[:-down]:
            v.wipe()
            v.start()
            if not until(lambda: complete(v), 30):
                s.note(f"{v.name} did not say complete, so no more were wiped")
                break
    until(lambda: all(map(complete, archives)), 30)
    if not history_is_whole(s, ["B2", "N2"], "wiping validators one at a time"):
        r.ruined = True


@scenario(epoch="3s", shape="1x4", rate=LIGHT)
def refetch(r):
    """D2: one of two archives is replaced by a newcomer, while those that prune meet a second fault. Then the other archive loses its disk."""
    s, net = Operator(r), r.net
    first, second, kept = r.all[:3]

    def away(amend):
        first.kill()
        amend()
        time.sleep(3 * s.epoch)
        first.start()

    def killed(amend):
        amend()
        for _ in range(4):
            second.kill()
            second.start()
            time.sleep(r.rng.uniform(0.1, 0.8))
        power_cut(r)

    def restored(amend):
        first.kill()
        first.backup()
        first.start()
        amend()
        until(lambda: not has_pruned(s, first), 30)
        first.roll_back(merge=r.rng.random() < 0.5)
        first.start()

    def unmarked(amend):
        second.kill()
        amend()
        marks = glob.glob(second.data + "/**/pruned-fleet", recursive=True)
        assert marks, "no file says for which fleet the blocks were pruned"
        each(marks, os.remove)
        second.start()
    for n, second_fault in enumerate(r.rng.sample([away, killed, restored, unmarked], 4)):
        gone, what = r.all[3], f"an archive was removed ({second_fault.__name__})"
        assert retain(s, [kept, gone]) and until(lambda: has_pruned(s, first) and has_pruned(s, second), 40, 1), "nothing was pruned"
        with r.fault("add a validator", "O7"):
            descriptor, key, port = s.new_keys(f"new-{n}", net.genesis["validators"][3]["operator"])
            s.enact("--add", descriptor)
            r.all.append(s.joiner(f"new-{n}", key, port))
        until(lambda: complete(r.all[-1]), 60)

        def amend():
            s.enact("--remove", str(gone.id))
            gone.lying = True  # it keeps running, and may exit
            net.validators.remove(gone)
            net.processes.remove(gone)
        with r.fault(what, "O7", "B2"):
            second_fault(amend)
            each(r.all + net.gateways, Process.start)
            time.sleep(1)
            for v in (first, second):
                done = until(lambda: v.back and complete(v), 60, 0.02)
                s.claim("N2", done, f"after {what}, {v.name} is complete within 60 s")
                s.claim("N2", not done or not has_pruned(s, v), f"after {what}, {v.name} says complete without the first block, which one archive of four validators is named for")
        gone.kill()
        r.archives = [kept]
    with r.fault("wipe the other archive and the last newcomer in turn", "O2", "B2"):
        for v in (kept, r.all[3]):
            v.wipe()
            v.start()
            s.claim("N2", until(lambda: complete(v), 60), f"the wiped {v.name} is complete within 60 s")
    r.ruined = not history_is_whole(s, ["B2", "N2"], "four archives were removed and the fifth was wiped")


@scenario(epoch="3s", shape="1x4", rate=LIGHT)
def outgrown(r):
    """D2: the fleet grows to seven, for which two archives are too few. One that prunes is wiped meanwhile, and an archive is down at first."""
    s = Operator(r)
    pruning, archives = r.all[:2], r.all[2:]
    assert retain(s, archives) and until(lambda: all(has_pruned(s, v) for v in pruning), 40, 1), "nothing was pruned"
    for name in ("a", "b", "c"):
        with r.fault(f"add the validator {name}", "O7"):
            descriptor, key, port = s.new_keys(name, r.rng.randrange(4))
            s.enact("--add", descriptor, wait=name != "c")
            if name == "c":
                pruning[0].wipe()
                pruning[0].start()
                in_force(s, pruning[1])
                archives[0].kill()
                time.sleep(s.epoch)
            r.all.append(s.joiner(name, key, port))
    for v in pruning:
        s.claim("N2", until(lambda: complete(v), 60, 0.02) and not has_pruned(s, v), f"in a fleet of seven with two archives, {v.name} is complete with the first block")
    with r.fault("wipe both archives", "O2", "B2"):
        each(archives, Process.wipe)
    r.archives = pruning + archives
    s.claim("N2", until(lambda: all(map(complete, archives)), 60), "the wiped archives are complete within 60 s")
    r.ruined = not history_is_whole(s, ["B2", "N2"], "the fleet grew and both archives were wiped")


# Outages.

@scenario(shape="1x4", rate=LIGHT)
def outage(r):
    """H1: a stall, and then a blackout that loses one disk."""
    with r.fault("half are down for 50 s, and then the rest, of which one loses its disk", "O5", "O4", "B2", within=20):
        each(r.all[:2], Process.kill)
        with r.span("no-quorum"):
            time.sleep(50)
            power_cut(r)
            r.all[3].wipe()
    with r.fault("half are down for 20 s, and then all restart, 3 s apart", "O4", "B2", within=20):
        each(r.all[2:], Process.kill)
        with r.span("no-quorum"):
            time.sleep(20)
            each(r.all, Process.kill)
            for v in r.all[1:3]:
                v.start()
                time.sleep(3)


@scenario(shape="1x7", rate=LIGHT)
def staged(r):
    """H1: power goes in three steps, and two disks are lost. The five others are a quorum."""
    order = r.rng.sample(r.all, 7)
    with r.fault("a blackout in three steps, with two disks lost", "O5", "O4", "B2", within=20):
        each(order[:3], Process.kill)
        with r.span("no-quorum"):
            time.sleep(25)
            order[3].kill()
            time.sleep(25)
            power_cut(r)
            each([order[0], order[6]], Process.wipe)
    r.ruined = not all(v.back for v in r.all)


def seal_order(s):
    """The seal's leader, and then its successors."""
    plan = json.loads(fetch(s.status_port() + "/plan")[2])
    by_id = {v.id: v for v in s.r.all}
    return [by_id[n] for n in [plan["seal_leader"], *plan["seal_successors"]]]


@scenario(epoch="4s", shape="1x10", rate=LIGHT)
def succession(r):
    """The seal's leaders fail in a row, in a stall, and across changes of the roster."""
    s = Operator(r)
    for fail in (Process.kill, Process.pause):
        with r.fault(f"{fail.__name__} each new leader of the seal", "O1"), r.quick("G15", 3.2):
            for _ in range(r.f):
                fail(seal_order(s)[0])
                time.sleep(4)
    with r.fault("freeze the seal's leader with its successors", "O1"), r.quick("G15", 3.2):
        each(seal_order(s)[:r.f], Process.pause)
        time.sleep(5)
    with r.fault("leaders die until nothing is sealed, then all do, and a bare quorum returns", "O4", "B2", within=20):
        order = seal_order(s)
        for v in order[:r.f + 3]:
            v.kill()
            time.sleep(r.rng.uniform(0.3, 2))
        power_cut(r)
        each(order[:r.f + 1] + order[2 * r.f + 1:] + r.net.gateways, Process.start)
        s.claim("O4", s.pays(s.payer), "the log moves without those who were to lead next")
    with r.fault("replace the seal's leader, which is dead like its successor", "O7"):
        gone, heir = seal_order(s)[:2]
        each([gone, heir], Process.kill)
        descriptor, key, port = s.new_keys("new")
        s.enact("--remove", str(gone.id), "--add", descriptor)
        r.all.remove(gone)
        r.net.processes.remove(gone)
        s.claim("O7", s.pays(s.payer), "the log moves under the new roster")
        r.all.append(s.joiner("new", key, port))
    with r.fault("freeze each leader of the seal for a moment, while amendments come into force", "O7"):
        for holds in (998, 999):
            s.enact("--quota", f"4=open_holds:{holds}", wait=False)
            for _ in range(8):
                (leader := seal_order(s)[0]).pause()
                time.sleep(r.rng.uniform(0.3, 1.5))
                leader.resume()


# Keys and tokens.

def read(path):
    with open(path, "rb") as f:
        return f.read()


def writer_of(log: bytes, processor: int, key: str) -> bytes:
    """The key that signed the bundle of an entry, from a raw log. docs/reference/formats.md has the offsets."""
    entry = log.index(uuid.UUID(key).bytes)
    for start in range(entry - 216, -1, -1):
        count, length = (int.from_bytes(log[start + a:start + b], "big") for a, b in ((114, 116), (212, 216)))
        if log[start:start + 2] == processor.to_bytes(2, "big") and 1 <= count <= 2048 and entry - start - 216 < length <= 96 << 10:
            return log[start + 18:start + 50]
    raise ValueError(f"no bundle has the key {key}")


@scenario(shape="1x4", rate=LIGHT)
def rotate(r):
    """D4, S3, W12, and the reuse of an old key."""
    s = Operator(r)
    g = s.c.of[4][0]
    key = g.flag("--key-file")
    rotation = lambda at, name: s.get(at, "/v1/rotations", raw=json.dumps({"key": name}))[1]
    posted = lambda at, name: until(lambda: "posted" in str(a := rotation(at, name)) and a, 30)

    def writer():
        t = s.transfer(4, 61, 3, 1)
        s.answer(g, [t])
        s.audit("--raw", raw := s.path(t["key"] + ".raw"))
        return writer_of(read(raw), 4, t["key"])
    shutil.copy(key, s.path("old.key"))
    before, first = writer(), posted(g, "801")
    s.claim("P28", first and first == rotation(g, "801"), f"a rotation posts, and gets the same answer again: {first}")
    s.claim("N3", writer() != before, "after rotate-key, bundles are still signed by the generation's key from before it")
    thief = r.net.standby(g, "thief")
    set_flag(thief, "--key-file", s.path("old.key"))
    with r.fault("a gateway with the replaced key", "P28"):
        thief.start()
        thief.lying = True  # it may exit
        theft = s.answer(thief, [s.transfer(4, 62, 3, 999)], 8)
        s.claim("P28", not theft, f"the replaced key paid: {theft}")
        thief.kill()
        r.net.processes.remove(thief)
        r.net.gateways.remove(thief)
    os.makedirs(s.path("standby"))
    standby, its_key = r.net.standby(g, "b"), s.path("standby/processor.key")
    shutil.copy(key, its_key)
    set_flag(standby, "--key-file", its_key)
    standby.start()
    with r.fault("a gateway dies in a rotation, and the processor rotates at its standby", "P28"):
        s.c.busy = False
        until(lambda: not any(p == 4 for _, p, _ in list(s.c.open.values())), 10)
        g.kill()
        g.start("--standby")  # it must take over before it can send, which leaves time to kill it
        until(lambda: fetch(g.url + "/readyz")[0] == 200, 20)
        files = set(glob.glob(key + "*"))
        r.record.spawn(rotation, g, "802")
        left = until(lambda: [p for p in set(glob.glob(key + "*")) - files if "draft" not in p], 10, 0.0005)
        g.kill()
        s.c.busy = True
        time.sleep(1)
        s.note(f"the dead gateway left {[os.path.basename(p) for p in glob.glob(key + '*')]}")
        assert left and s.get(standby, "/v1/transfers/802")[0] == 404, "the gateway was not killed between saving its next key and sending it"
        s.claim("P28", posted(standby, "803"), "a rotation at the standby")
        backup = read(its_key)
        shutil.copy(its_key, key)
        g.start()
        s.claim("P28", s.pays(g), "the restarted gateway pays with the standby's key")
        time.sleep(5)
        s.claim("P28", read(key) == backup, "an abandoned rotation replaced the newer key, so the backup is void")
        s.claim("P28", s.pays(standby, 20), "the standby, which holds the key that was last asked for, still pays")
        again = rotation(standby, "803")
        s.claim("G1", "posted" in str(again), f"a repeated rotation: {again}")
        standby.kill()
        r.net.processes.remove(standby)
    with r.fault("one rotation fails, and the next posts", "P28"):
        failed = []
        s.enact("--quota", "4=costly_entries:1")
        for n in range(6):  # beyond costly_entries in an epoch
            a = until(lambda: "committed" in str(x := rotation(g, str(820 + n))) and x, 20)
            if "over_quota" in str(a):
                failed.append(a)
                break
        time.sleep(s.epoch + 1)
        last = posted(g, "850")
        assert failed, "no rotation failed"
        s.claim("G1", last and rotation(g, "850") == last, f"a rotation that posted, when repeated, got {rotation(g, '850')}")
        s.claim("P28", s.pays(g), "the gateway pays after all these")


@scenario(shape="1x4", rate=LIGHT)
def old_standby(r):
    """A standby has yet to be given the new key after a rotation, and is sent a transfer. It cannot take over, but it must not exit."""
    s = Operator(r)
    g = s.c.of[4][0]
    standby = r.net.standby(g, "b")
    set_flag(standby, "--key-file", shutil.copy(g.flag("--key-file"), s.path("standby.key")))
    standby.start()
    assert until(lambda: fetch(standby.url + "/readyz")[0] == 200, 30), "the standby did not start"
    with r.fault("a rotation, and a transfer to a standby with the old key", "P28"):
        s.claim("P28", until(lambda: "posted" in str(s.get(g, "/v1/rotations", raw='{"key":"801"}')[1]), 30), "a rotation posts")
        told = s.answer(standby, [s.transfer(4, 62, 3, 1)], 8)
        s.claim("P28", not told, f"the replaced key paid: {told}")
        dismiss(r, standby)


@scenario(shape="1x4", rate=LIGHT)
def replaced_key(r):
    """S3a: a standby of a busy processor keeps the old key, and is frozen, restarted or wiped. The usual clients go on using it."""
    s = Bank(r)
    main, standby = s.c.of[1]
    key, its_key = main.flag("--key-file"), s.path("standby.key")
    rotation = lambda g, name: str(s.get(g, "/v1/rotations", raw=json.dumps({"key": str(name)}))[1])
    set_flag(standby, "--key-file", its_key)
    for n, how in enumerate(r.rng.sample(["writing", "frozen", "restarted", "wiped"], 4)):
        with r.fault("the standby is given the present key", "P28"):
            standby.kill()
            shutil.copy(key, its_key)
            standby.start()
            s.claim("P28", s.pays(standby), "a standby that is given the new key pays, on its old folder")
        with r.fault(f"a rotation, beside a standby with the old key that is {how}", "P17", "P28"):
            old, sent = read(its_key), [s.transfer(1, 62, 3, 1) for _ in range(30)]
            senders = [r.record.spawn(lambda m=m, t=t: time.sleep(m / 20) or s.c.post(standby, "transfers", [t], wait=5)) for m, t in enumerate(sent)]
            if how == "frozen":
                standby.pause()
            s.claim("P28", until(lambda: "posted" in rotation(main, 810 + n), 30), "a rotation posts")
            standby.resume()
            if how in ("restarted", "wiped"):
                standby.kill() if how == "restarted" else standby.wipe()
                standby.start()
            with r.span("dark", gateways=[standby.name]):
                time.sleep(2)
                account, paid = f"1:{QUIET + 62}", s.answer(s.payer, [s.transfer(0, 62, 1, 3)])[0]["position"]
                told = s.together(lambda: s.answer(standby, [s.transfer(1, 62, 3, 1)], 4), lambda: s.answer(standby, [s.transfer(1, 62, 0, 1, returns=paid)], 4),
                                  lambda: s.get(standby, f"/v1/accounts/{account}/proof")[0] == 200, lambda: "posted" in rotation(standby, 820 + n),
                                  lambda: s.send([standby], pacs008(account, f"0:{QUIET + 62}", f"iso-{n}", uetr=uuid.uuid4()), 4)[0])
                s.claim("P28", not any(told), f"the replaced key was answered: {told}")
                s.claim("P28", read(its_key) == old, "a rotation at a standby with a replaced key changed its key file")
                time.sleep(9)
            each(senders, lambda t: t.join())
            s.claim("B9", s.answer(main, sent), "what the standby had taken is answered at the other gateway")
            standby.kill()
            shutil.copy(key, its_key)


@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def rival_keys(r):
    """S3a: two gateways rotate at once, each with a key file of its own. Then one is given a new key before the log is."""
    s = Operator(r)
    both = s.c.of[1]
    files = [both[0].flag("--key-file"), s.path("standby.key")]
    rotation = lambda g, name: str(s.get(g, "/v1/rotations", raw=json.dumps({"key": str(name)}), wait=5)[1])
    set_flag(both[1], "--key-file", files[1])
    won = 0
    for n in range(4):
        with r.fault("the loser is given the winner's key", "P28"):
            both[1 - won].kill()
            shutil.copy(files[won], files[1 - won])
            both[1 - won].start()
            s.claim("P28", all(s.pays(g) for g in both), "both gateways pay with the key that won")
        with r.fault("two gateways rotate at once", "P28"):
            names = [840 + 2 * n, 840 + 2 * n + n % 2]  # every other time under one key
            each([r.record.spawn(rotation, g, name) for g, name in zip(both, names)], lambda t: t.join())
            if n >= 2:
                each(both, Process.kill)
                each(both, Process.start)
            until(lambda: any("posted" in rotation(g, name) for g, name in zip(both, names)), 30)
            told, pays = [rotation(g, name) for g, name in zip(both, names)], [s.pays(g, 6) for g in both]
            s.note(f"two rotations at once got {told}, and then the gateways paid: {pays}")
            s.claim("P28", sum(pays) == 1 and ["posted" in x for x in told] == pays, f"two rotations at once got {told}, and then the gateways paid: {pays}")
            won = pays.index(True)
    with r.fault("gateways have a new key before an amendment gives it to the processor", "O7"):
        r.net.tool("keygen", "processor", "processor-1", "--dir", s.path("new"), *s.genesis)
        for g in both:
            g.kill()
            set_flag(g, "--key-file", s.path("new/processor-processor-1.key"))
            g.start()
        s.claim("C3", not s.answer(both[0], [s.transfer(1, 4, 3, 1)], 5), "a key paid before the log had it")
        s.enact("--rekey-processor", s.path("new/descriptor.json"))
        s.claim("C3", all(s.pays(g) for g in both), "gateways that had the new key early pay without a restart")


@scenario(shape="1x4", rate=0)
def rotation_gap(r):
    """S3: a rotation is cut short and repeated, with no payment that would take a new generation. The judge looks for that generation."""
    s = Operator(r)
    g = s.c.of[4][0]
    s.c.busy = False
    g.command.append("--standby")
    for n in range(12):
        how = ["killed", "wiped", "stalled"][n % 3]
        rotation = lambda: str(s.get(g, "/v1/rotations", raw=json.dumps({"key": str(830 + n)}))[1])
        with r.fault(f"a gateway is {how} as soon as its rotation is logged", "P28"):
            s.pays(g)
            r.record.spawn(rotation)
            files = set(glob.glob(g.flag("--key-file") + "*"))
            until(lambda: set(glob.glob(g.flag("--key-file") + "*")) - files, 5, 0.001)
            time.sleep(r.rng.uniform(0.1, 0.7))
            if how == "stalled":
                each(r.all, Process.pause)
                rotation()
            g.wipe() if how == "wiped" else g.kill()
            each(r.all, Process.resume)
            g.start()
            s.claim("P28", until(lambda: "posted" in rotation(), 30, 0.01), "a rotation finishes after a crash")
    s.c.busy = True


@scenario(shape="1x4", rate=LIGHT)
def relearn(r):
    """W5a: the folders of running gateways are emptied and damaged, while their accounts are read without a pause."""
    s, going = Operator(r), [True]
    gateways = [s.payer, s.c.of[2][1]]
    with r.fault("gateways save more often", "P16"):
        for g in gateways:
            g.kill()
            g.command = [c for c in g.command if c not in ("--save-every", "2s")] + ["--save-every", "100ms"]

    def reader(g, n):
        rng, p = s.c.rng("relearn", g.name, n), g.processor
        opened = s.settle(g, [{"key": dated_key(rng, now()), "profile": "customer"}], "accounts")[0]["account"]
        while going:
            account, after = rng.choice([opened, f"{p}:1", f"{p}:{QUIET}"]), max(0, s.c.high[p] - 300)
            op, path = rng.choice([("statement", f"/v1/accounts/{account}/statement?after={after}")] * 5 + [("balance", f"/v1/accounts/{account}"),
                                  ("script", f"/v1/accounts/{account}/profile")] + [("script", f"/v1/iso20022/statements/{account}?limit=1")] * (not g.horizon))
            status, answer = s.c.call(g, op, path, wait=1)
            if op == "script":
                s.claim("P16", status in (0, 200, 503), f"{path} gave {status} {str(answer)[:200]}")
            time.sleep(0 if status == 200 else 0.01)
    threads = [r.record.spawn(reader, g, n) for g in gateways for n in range(3)]
    time.sleep(3)
    with r.fault("empty and damage the folders of running gateways", "P16", "P19"):
        for n in range(40):
            g = gateways[n % 2]
            until(lambda: fetch(g.url + "/readyz")[0] == 200, 20, 0.05)
            files, how = [os.path.join(d, x) for d, _, names in os.walk(g.data) for x in names], r.rng.choice(["empty", "empty", "delete", "cut", "flip"])
            r.record.write("gateway-fault", name=how)
            for name in files if how == "empty" else r.rng.sample(files, len(files) // 2):
                with contextlib.suppress(OSError):  # the gateway replaces files meanwhile
                    if how in ("empty", "delete"):
                        os.remove(name)
                        continue
                    with open(name, "r+b") as f:
                        f.seek(r.rng.randrange(f.seek(0, 2) + 1))
                        f.truncate() if how == "cut" else f.write(b"\x55\xaa")
            if n % 10 == 9:
                each(r.all[:2], Process.pause)
                time.sleep(2)
                each(r.all[:2], Process.resume)
            time.sleep(r.rng.uniform(0.3, 1))
    going.clear()
    each(threads, lambda t: t.join())


def connect(g):
    u = urlsplit(g.url)
    return socket.create_connection((u.hostname, u.port), 5)


def dismiss(r, g):
    g.kill()
    r.net.processes.remove(g)
    r.net.gateways.remove(g)


@scenario(shape="1x4", rate=LIGHT)
def tokens(r):
    """S1, S4 and S5."""
    s, net = Operator(r), r.net
    g = s.c.of[4][0]
    grant = lambda name, scopes, file: net.tool("token", "add", name, "--scopes", scopes, "--token-file", file).stdout.strip()
    token = grant("late", "pay", g.flag("--token-file"))
    time.sleep(1.5)
    t = s.transfer(4, 63, 3, 7)
    body = json.dumps({"transfers": [t]}).encode()
    with connect(g) as c:
        c.sendall(f"POST /v1/transfers HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body[:5])
        time.sleep(0.5)
        net.tool("token", "revoke", "late", "--token-file", g.flag("--token-file"))
        time.sleep(3)
        try:
            c.sendall(body[5:])
            c.settimeout(15)
            told = c.recv(4096)
        except OSError as e:
            told = repr(e).encode()
    time.sleep(1)
    s.claim("P14", s.balance(g, 63) == 1000, f"a request whose body came 3 s after its token's revocation was paid: {told[-130:]}")
    s.answer(g, [t])  # so that somebody has sent it

    # A gateway that runs as another user than the one who revokes, as in deploy/systemd.
    home = s.path("../other")
    os.makedirs(home + "/data")
    other = net.standby(g, "other")
    for flag in ("--genesis", "--key-file", "--token-file"):
        set_flag(other, flag, shutil.copy(g.flag(flag), home))
    set_flag(other, "--data-dir", home + "/data")
    other.command[0], grants = shutil.copy(net.binary, home), other.flag("--token-file")
    token = grant("gone", "read", grants)
    os.chmod(grants, 0o644)
    if os.getuid() == 0:
        for name in (home + "/data", other.flag("--key-file"), other.flag("--genesis")):
            os.chown(name, 65534, -1)
        other.user = 65534
        other.start()
        works = lambda: fetch(other.url + "/v1/status", token=token)[0]
        assert until(lambda: works() == 200, 20), "the gateway of another user did not start"
        net.revoking("gone", grants)
        done = subprocess.run([net.binary, "token", "revoke", "gone", "--token-file", grants], umask=0o077, capture_output=True)
        time.sleep(2.5)
        s.claim("P14", done.returncode or works() == 401, "a token that was revoked under umask 077 still works after 2.5 s")
    dismiss(r, other)
    shutil.rmtree(home)

    # A token with only read opens more streams than the gateway has descriptors.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    token = grant("greedy", "read", g.flag("--token-file"))
    with r.fault("a read token opens 2,500 streams at a gateway with 2,000 descriptors", "G13"):
        g.kill()
        g.start(command=["prlimit", "--nofile=2000:2000"] + g.command + ["--save-every", "1s"])
        g.lying = False
        s.pays(g)
        held = []
        try:
            for _ in range(2500):
                held.append(connect(g))
                held[-1].sendall(f"GET /v1/events?after={2 ** 40} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        except OSError:
            pass
        time.sleep(6)
        s.claim("G13", g.child and g.child.poll() is None, f"the gateway exited while a read token held {len(held)} connections")
        each(held, socket.socket.close)
        g.kill()

    # A stranger at a gateway with TLS.
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=x", "-addext", "subjectAltName=IP:127.0.0.1",
                    "-keyout", s.path("tls.key"), "-out", s.path("tls.pem")], check=True, capture_output=True)
    secure = net.standby(g, "tls")
    secure.start("--tls-cert", s.path("tls.pem"), "--tls-key", s.path("tls.key"))
    ask = lambda: net.tool("balance", "4:1", "--url", secure.url.replace("http", "https"), "--token", g.token, "--ca", s.path("tls.pem"), "--wait", "5s", timeout=20)
    assert until(lambda: ask().returncode == 0, 30), "the gateway with TLS did not start"
    context = ssl.create_default_context(cafile=s.path("tls.pem"))
    context.set_alpn_protocols(["h2", "http/1.1"])
    frame = lambda kind, flags, stream, payload: struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", kind, flags, stream) + payload
    get = b"\x82\x87\x04\x0d/openapi.json\x01\x01x"
    held = []
    for _ in range(140):
        try:
            held.append(c := context.wrap_socket(connect(secure), server_hostname="127.0.0.1"))
            c.sendall(b"GET /openapi.json HTTP/1.1\r\nHost: x\r\n\r\n" * 250 if c.selected_alpn_protocol() != "h2" else
                      b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, struct.pack(">HI", 4, 0)) + frame(4, 1, 0, b"")
                      + b"".join(frame(1, 5, 2 * n + 1, get) for n in range(250)))
        except OSError:
            pass
    time.sleep(4)
    done = ask()
    s.claim("G13", done.returncode == 0, f"while a stranger holds 140 connections to a gateway with TLS: {done.stderr[-200:]}")
    each(held, lambda c: c.close())
    dismiss(r, secure)


@scenario(shape="1x4", rate=LIGHT)
def far_key(r):
    """W1: a key from over two minutes ahead, at a gateway that has been given a random 128-bit key."""
    s = Operator(r)
    none, short, _ = s.c.of[2]
    s.c.busy = False
    time.sleep(3)
    s.answer(none, [s.transfer(2, 10, 0, key=str(1 << 100 | 12345))])
    t = s.transfer(2, 10, 0, key=dated_key(s.rng, now() + 124))
    with r.fault("a key from two minutes ahead, retried at a gateway with a horizon", "P19"):
        first = s.c.post(none, "transfers", [t], wait=10)
        s.note(f"a key from 124 s ahead, at a gateway without a horizon: {first}")
        if first != 400:
            s.c.busy = True
            time.sleep(112)
            short.wipe()
            short.start()
            time.sleep(5)
            s.note(f"the same key later, at a gateway with a horizon: {s.answer(short, [t], 20)}")
        s.c.busy = True


# Audits.

@scenario(shape="1x4", rate=1500)
def auditing(r):
    """D3, W7 and T5."""
    s, net = Operator(r), r.net
    start = lambda *more: subprocess.Popen([net.binary, "audit", "--dir", net.dir, *more], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    saved = lambda name: ["--state", s.path(name), "--history", s.path(name + ".csv"), "--entries", s.path(name + "-entries.csv")]

    def same_as_fresh(name, what):
        at = s.height()
        done, resumed = s.audit(*saved(name), "--until", at)
        _, fresh = s.audit(*saved(name + "-fresh")[2:], "--until", at)
        same = resumed and resumed["log_hash"] == fresh["log_hash"] and all(read(s.path(name + x)) == read(s.path(name + "-fresh" + x)) for x in (".csv", "-entries.csv"))
        s.claim("A6", same, f"after {what}, the audit exits {done.returncode}, and its exports have {read(s.path(name + '.csv')).count(0)} zero bytes or differ from fresh ones. {done.stderr[-150:]}")
    for _ in range(8):
        a = start(*saved("killed"), "--follow")
        time.sleep(r.rng.uniform(0.1, 1.5))
        a.send_signal(r.rng.choice([signal.SIGKILL, signal.SIGINT, signal.SIGTERM]))
        a.wait()
    time.sleep(1)
    same_as_fresh("killed", "eight interruptions")
    s.audit(*saved("twice"))
    a = start(*saved("twice"), "--follow")
    time.sleep(2)
    middle = s.height()
    time.sleep(3)
    second, _ = s.audit(*saved("twice"), "--until", middle, timeout=15)
    time.sleep(3)
    a.terminate()
    a.wait()
    time.sleep(1.5)
    same_as_fresh("twice", f"a second audit on the same state (exit {second.returncode})")

    offline = lambda *more: net.tool("audit", *s.genesis, *more)
    raw, bad = s.path("log.raw"), s.path("bad.raw")
    s.audit("--raw", raw)
    whole, seals = read(raw), read(raw + ".seals")
    flipped = lambda at: whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1:]
    for n, (what, log, its_seals) in enumerate((("an empty file", b"", b""), ("a file with a byte changed", flipped(len(whole) // 2), seals),
                                                ("a file with its last byte changed", flipped(len(whole) - 1), seals), ("half of the file", whole[:len(whole) // 2], seals))):
        assert offline("--file", raw, "--state", s.path(f"file-{n}")).returncode == 0
        for name, content in ((bad, log), (bad + ".seals", its_seals)):
            with open(name, "wb") as f:
                f.write(content)
        done = offline("--file", bad, "--state", s.path(f"file-{n}"))
        s.claim("A3", done.returncode == 1, f"a resumed audit of {what} exits {done.returncode}: {done.stdout[:200]!r}")
    s.audit("--raw", bad, "--until", 200)
    done = net.tool("audit", "--dir", net.dir, "--file", bad, "--validator", 0)
    s.claim("N4", done.returncode or re.search("warning|shorter", done.stdout + done.stderr, re.I), f"a shorter file is compared without a warning: {done.stdout[:120]!r}")

    with r.fault("an audit starts to follow in an outage", "O4"):
        each(r.all, Process.kill)
        with r.span("no-quorum"):
            a = start(*saved("late"), "--follow", "--patience", "3s")
            time.sleep(12)
    s.claim("A6", a.poll() is None, f"--follow, started in an outage, exited with {a.poll()}")
    a.terminate()
    a.wait()


@scenario(shape="1x4", bare=["--processors", 2, "--gateways", 2, "--accounts", 200])
def audit_fork(r):
    """W7: every disk is put back to an older copy. That is beyond the assumptions, and it is what an audit is for."""
    net, state = r.net, os.path.join(r.net.dir, "state")
    pay = lambda n: [net.tool("transfer", "0:1", "1:1", n, "--url", net.gateways[0].url, "--token", net.gateways[0].token) for _ in range(n)]
    audit = lambda: net.tool("audit", "--dir", net.dir, "--state", state, "--patience", "5s", timeout=60)
    pay(3)
    each(net.processes, Process.kill)
    each(net.processes, Process.backup)
    each(net.processes, Process.start)
    pay(60)
    time.sleep(10)
    assert audit().returncode == 0
    shutil.copytree(state, state + ".old")
    each(net.processes, Process.roll_back)
    each(net.validators, lambda v: v.start("--trust-journal"))  # or copies do not vote
    each(net.processes, Process.start)
    assert net.all_vote(30) is not None, "the older copies did not start"
    for what in ("is shorter than what it saved", "has gone another way"):
        done = audit()
        r.record.claim("A3", done.returncode == 1, f"a resumed audit of a network whose log {what} exits {done.returncode}: {done.stdout[:110]!r}")
        shutil.rmtree(state)
        shutil.copytree(state + ".old", state)
        pay(100)
        time.sleep(10)


# ISO 20022.

def pacs008(payer, payee, reference, amount=10, uetr=None, txid=None, currency="EUR", day="", limit=None, name="Ada"):
    account = lambda side, a: f"<{side}Acct><Id><Othr><Id>{a}</Id></Othr></Id></{side}Acct>"
    return message("008", f"<CdtTrfTxInf><PmtId><EndToEndId>{reference}</EndToEndId>" + (f"<TxId>{txid}</TxId>" if txid else "") + (f"<UETR>{uetr}</UETR>" if uetr else "")
                   + f'</PmtId><IntrBkSttlmAmt Ccy="{currency}">{amount // 100}.{amount % 100:02}</IntrBkSttlmAmt>' + (day and f"<IntrBkSttlmDt>{day}</IntrBkSttlmDt>")
                   + (f"<AccptncDtTm>{stamp(now() - 20 + limit)}</AccptncDtTm>" if limit is not None else "")
                   + f"<ChrgBr>SLEV</ChrgBr><Dbtr><Nm>{name}</Nm></Dbtr>{account('Dbtr', payer)}<DbtrAgt><FinInstnId/></DbtrAgt><CdtrAgt><FinInstnId/></CdtrAgt><Cdtr/>"
                   + f"{account('Cdtr', payee)}</CdtTrfTxInf>")


def pacs002(names, status):
    return (f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt><GrpHdr><MsgId>{uuid.uuid4().hex}</MsgId><CreDtTm>{stamp(now())}</CreDtTm></GrpHdr>'
            f"<TxInfAndSts>{names}<TxSts>{status}</TxSts>" + "<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>" * (status == "RJCT") + "</TxInfAndSts></FIToFIPmtStsRpt></Document>")


def by_message(delivered):
    return f"<OrgnlGrpInf><OrgnlMsgId>{tag('MsgId', delivered)}</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf>"


def pacs004(name, names, amount, currency="EUR"):
    return message("004", f'<TxInf><RtrId>{name}</RtrId><OrgnlEndToEndId>{names[0]}</OrgnlEndToEndId>{names[1]}'
                          f'<RtrdIntrBkSttlmAmt Ccy="{currency}">{amount // 100}.{amount % 100:02}</RtrdIntrBkSttlmAmt></TxInf>')


class Bank(Operator):
    def __init__(self, r):
        super().__init__(r)
        self.offered = set()

    def send(self, gateways, xml, seconds=60):
        """Until the status is final, or an answer is not taken. Gives (status, reason, position)."""
        end, g = now() + seconds, self.rng.choice(gateways)
        while now() < end:
            code, a = self.get(g, "/v1/iso20022/messages", raw=xml, wait=3)
            if code == 200 and (tag("TxSts", a) != "PDNG" or "pacs.002" in xml and tag("Cd", a) not in (None, "NARR")):
                return tag("TxSts", a), tag("Cd", a), int(tag("ClrSysRef", a) or 0)
            if code == 400:
                return "refused", a["code"], 0
            if code != 200:
                g = self.rng.choice(gateways)
                time.sleep(0.2)
        return None, None, 0

    def next_message(self, g, after, wait=2):
        code, headers, text = fetch(f"{g.url}/v1/iso20022/messages?after={after}&wait={wait}s", token=g.token, timeout=wait + 8)
        if code != 200:
            return None
        at, is_return = int(headers["Tidewater-Position"]), "PmtRtr" in text
        to = None if is_return else re.search(r"<CdtrAcct>.*?<(?:Id|IBAN)>([^<\s]+)<", text, re.S)[1]
        self.r.record.write("iso-delivery", gw=g.name, p=g.processor, after=after, position=at, to=f"{int(to[4:9])}:{int(to[9:])}" if to and to.startswith("XT") else to,
                            amount=cents(tag("RtrdIntrBkSttlmAmt" if is_return else "IntrBkSttlmAmt", text)), reference=tag("EndToEndId", text), name=tag("Nm", text))
        return at, text

    def reply(self, gateways, reference, names, status):
        self.r.record.write("iso-answer", reference=reference, action="refuse" if status == "RJCT" else "accept")
        return self.send(gateways, pacs002(names, status))

    def offer(self, g, xml):
        """Sends a payment to processor 1 in the background. Gives its delivery, and a way to wait for the payer's status."""
        after, told = self.height(), []
        sender = self.r.record.spawn(lambda: told.append(self.send([g], xml)))
        end = now() + 20
        while now() < end and (sender.is_alive() or told[0][0] == "ACSC"):
            if got := self.next_message(self.payee, after, 1):
                after = got[0]
                if tag("EndToEndId", got[1]) == tag("EndToEndId", xml) and "RjctTm" in got[1] and after not in self.offered:
                    self.offered.add(after)
                    return got[1], lambda: sender.join() or told[0]
            elif told:
                break
        return None, lambda: sender.join() or told[0]

    def pay(self, xml, g=None, answer="ACSP"):
        delivered, told = self.offer(g or self.payer, xml)
        if delivered:
            self.reply([self.payee], tag("EndToEndId", xml), f"<OrgnlUETR>{tag('UETR', delivered)}</OrgnlUETR>", answer)
        return told()

    def together(self, *works):
        results = [None] * len(works)
        for t in [self.r.record.spawn(lambda n=n, w=w: results.__setitem__(n, w())) for n, w in enumerate(works)]:
            t.join()
        return results


@scenario(shape="1x4", rate=LIGHT)
def iso(r):
    """W4, W10 and W11, and what docs/integrate/iso20022.md says."""
    s = Bank(r)
    a, b, third = s.payer, s.payee, s.c.of[2][0]
    of = lambda p, index: f"{p}:{QUIET + index}"
    order = lambda index, reference, p=0, **more: pacs008(of(p, index), of(1, index), reference, **more)
    by = lambda u: f"<OrgnlUETR>{u}</OrgnlUETR>"
    new = lambda: str(uuid.uuid4())

    def expect(promises, got, want, what):
        for promise in promises.split():
            s.claim(promise, got == want, f"{what}: wanted {want}, and got {got}")
    began = now()
    tomorrow = stamp(now() + 86400)[:10]
    for what, more, code in (("another currency", dict(currency="JPY", amount=500), "AM03"), ("another currency", dict(currency="USD"), "AM03"),
                             ("tomorrow's payment", dict(day=tomorrow), "DT01"), ("a zero amount", dict(amount=0), "AM12")):
        expect("I4", (s.pay(order(1, "iso-a", uetr=new(), **more))[:2], s.balance(a, 1)), (("RJCT", code), 1000), what)
    expect("I4 P12", s.send([a], order(1, "iso-a", p=2, uetr=new()))[:2], ("RJCT", "AG01"), "another processor's debtor")
    u = new()
    s.pay(order(1, "iso-a", uetr=u, currency="USD"))
    for g in s.c.of[0] * 2:
        expect("I1 I4", (s.pay(order(1, "iso-a", uetr=u), g)[:2], s.balance(a, 1)), (("RJCT", "AM03"), 1000), "a sound copy of a rejected payment")
    expect("I4", (s.pay(order(1, "iso-a", uetr=new()))[0], s.balance(a, 1)), ("ACSC", 990), "its correction, under a new identifier")

    # Identifiers.
    for index, first, second in ((2, dict(txid="T2"), dict(txid="T2", uetr=new())), (3, dict(txid="T3", uetr=new()), dict(txid="T3")),
                                 (4, dict(txid="T4", uetr=new()), dict(txid="T4", uetr=new())), (5, dict(uetr=(u := new())), dict(uetr=u, name="Eve")),
                                 (6, dict(uetr=(u := new()), txid="T6"), dict(uetr=u, txid="T7")), (7, dict(txid="T8"), dict(txid="T8", day=stamp(now() - 86400)[:10]))):
        told = s.pay(order(index, f"iso-b{index}", **first))[0], s.pay(order(index, f"iso-b{index}", **second), s.c.of[0][index % 2])[:2]
        expect("P24 I6", (told, s.balance(a, index)), (("ACSC", ("RJCT", "AM05")), 990), f"{first}, and then {second}")
    told = s.together(*[lambda g=g: s.pay(order(8, f"iso-c{g.name}", txid="T9", uetr=new()), g)[:2] for g in s.c.of[0]])
    expect("P24 I6", (sorted(told, key=str), s.balance(a, 8)), ([("ACSC", None), ("RJCT", "AM05")], 990), "one TxId under two UETRs, at two gateways at once")

    # Two payers use one UETR.
    u = new()
    mine, told_mine = s.offer(a, order(9, "iso-d0", uetr=u))
    theirs, told_theirs = s.offer(third, order(9, "iso-d2", p=2, uetr=u, amount=1))
    expect("I7", (tag("UETR", mine) == u, tag("UETR", theirs) == u), (True, False), "which of two payers keeps the UETR")
    s.reply([b], "iso-d2", by(tag("UETR", theirs)), "RJCT")
    s.reply([b], "iso-d0", by(u), "ACSP")
    expect("I7", (told_mine()[0], told_theirs()[:2], s.balance(b, 9)), ("ACSC", ("RJCT", "AC04"), 1010), "each answer reaches its own payment")

    # Answers.
    delivered, told = s.offer(a, order(10, "iso-e", uetr=(u := new()), limit=3))
    for what, names in (("a wrong EndToEndId", "<OrgnlEndToEndId>iso-d0</OrgnlEndToEndId>" + by(u)), ("an unknown UETR", by(new()))):
        expect("I2", s.send([b], pacs002(names, "ACSP"))[:2], ("PDNG", "AG09"), "an answer with " + what)
    expect("I2", s.send([a], pacs002(by(u), "ACSP"))[:2], ("PDNG", "AG09"), "the payer accepts its own payment")
    expect("I1 I9", told()[:2], ("RJCT", "AB05"), "an unanswered payment")
    expect("I2 I9", (s.reply([b], "iso-e", by(u), "ACSP")[:2], s.balance(b, 10), s.balance(a, 10)), (("RJCT", "AB05"), 1000, 1000), "a late acceptance")
    expect("I9", s.pay(order(10, "iso-f", uetr=new(), limit=-3600))[:2], ("RJCT", "TM01"), "a payment that was accepted an hour ago")
    expect("I1", s.pay(order(10, "iso-g", uetr=new(), amount=5000))[:2], ("RJCT", "AM04"), "a payment without cover")

    # Returns.
    first, second, refused = new(), new(), new()
    at = [s.pay(order(11, "iso-h", uetr=first, amount=100))[2], s.pay(order(12, "iso-i", p=2, uetr=second, amount=100), third)[2]]
    s.pay(order(13, "iso-j", uetr=refused), answer="RJCT")
    back = lambda name, names, amount, g=b, **more: s.send([g], pacs004(name, names, amount, **more))
    expect("P25 I5", back("R0", ("iso-h", by(first) + f"<OrgnlClrSysRef>{at[1]}</OrgnlClrSysRef>"), 100)[0], "RJCT", "a return that names two payments")
    expect("P25 I5", back("R1", ("iso-i", by(first)), 100)[0], "RJCT", "a return with another's EndToEndId")
    expect("P25 I5", back("R2", ("iso-j", by(refused)), 10)[0], "RJCT", "the return of a refused payment")
    expect("I4", back("R3", ("iso-h", by(first)), 100, currency="USD")[:2], ("RJCT", "AM03"), "a return in another currency")
    expect("P23 I5", back("R4", ("iso-h", by(first)), 101)[:2], ("RJCT", "AM09"), "a return of more than was paid")
    told = s.together(*[lambda n=n: back(f"R5{n}", ("iso-h", by(first)), 100, s.c.of[1][n % 2]) for n in range(4)])
    expect("P23 I5", (sorted(x[:2] for x in told if x[0] != "ACSC"), s.balance(a, 11)), ([("RJCT", "AM09")] * 3, 1000), "four full returns at two gateways at once")
    expect("P23 I5", s.c.post(a, "transfers", [s.transfer(0, 11, 1, 100, returns=max(x[2] for x in told if x[0] == "ACSC"))]) in (400, 409, 422), True, "a return is refused its return")
    told = [back("R6", ("iso-i", by(second)), 60, g)[0] for g in s.c.of[1]] + [back("R6", ("iso-i", by(second)), 30)[:2]]
    expect("P24 I6", (told, s.balance(third, 12)), (["ACSC", "ACSC", ("RJCT", "AM05")], 960), "one RtrId twice, and then with another amount")
    with r.fault("the payee's gateways lose their folders", "P16"):
        each(s.c.of[1], Process.wipe)
    told = back("R7", ("iso-i", by(second)), 41)[:2], back("R8", ("iso-i", by(second)), 40, s.c.of[1][1])[0]
    expect("P23 I5", (told, s.balance(third, 12)), ((("RJCT", "AM09"), "ACSC"), 1000), "the rest of a payment, after the folders were lost")

    # The command line.
    paid = s.answer(a, [s.transfer(0, 14, 1, 700)])[0]["position"]
    s.balance(b, 14)
    done = r.net.tool("return", paid, 0, "--reference", "iso-zero", *s.at(b))
    expect("P23", (done.returncode != 0, s.balance(b, 14)), (True, 1700), "tidewater return POSITION 0")
    with open(s.path("poor.xml"), "w") as f:
        f.write(poor := order(15, "iso-k", uetr=new(), amount=5000))
    r.record.write("sent", p=0, path="/v1/iso20022/messages", body=poor)
    done = r.net.tool("send", s.path("poor.xml"), *s.at(a))
    expect("N5", ("RJCT" in done.stdout, done.returncode != 0), (True, True), "tidewater send prints RJCT, and does not exit 0")

    # A statement: two payments, a refused one, and an open hold. Every size of page must tell the same story.
    for n, answer in enumerate(("ACSP", "RJCT", "ACSP")):
        s.pay(order(16, f"iso-l{n}", uetr=new(), amount=100), answer=answer)
    delivered, told = s.offer(a, order(16, "iso-l3", uetr=(u := new()), amount=7))
    s.balance(a, 16)
    for limit, period in ((n, p) for n in (1, 2, 3, 7, 100) for p in ("", "&since=2020-01-01")):
        url, pages = f"/v1/iso20022/statements/{of(0, 16)}?limit={limit}{period}", []
        while url and len(pages) < 20:
            code, headers, text = fetch(a.url + url, token=a.token, timeout=12)
            pages.append(text)
            url = (link := re.search("<([^>]*)>", headers.get("Link") or "")) and url.partition("?")[0] + "?" + link[1].partition("?")[2]
        balances = [[(tag("Cd", x), cents(tag("Amt", x)), re.search(r"<Dt(?:Tm)?>(\d{4})", x)[1]) for x in re.findall("<Bal>.*?</Bal>", p, re.S)] for p in pages]
        entries = [[(tag("Cd", x), cents(tag("Amt", x))) for x in re.findall("<Ntry>.*?</Ntry>", p, re.S)] for p in pages]
        kinds = [x[0] for page in balances for x in page]
        adds = all(len(b2) == 2 and b2[0][1] - sum(n for k, n in e if k == "BOOK") == b2[1][1] for b2, e in zip(balances, entries))
        dated = all(amount == 1000 for page in balances for _, amount, year in page if year < stamp(began)[:4])
        expect("I10", (kinds, balances[0][0][1], balances[-1][-1][1], sorted(x for e in entries for x in e), adds, dated),
               (["OPBD"] + ["ITBD"] * (2 * len(pages) - 2) + ["CLBD"], 1000, 800, [("BOOK", 100), ("BOOK", 100)], True, True), f"a camt.053 with limit={limit}{period}")
    s.reply([b], "iso-l3", by(u), "RJCT")
    told()
    short = s.c.of[2][1]
    expect("I11", (s.send([short], order(17, "iso-m", p=2, uetr=new()), 5)[0] != "ACSC", s.balance(third, 17)), (True, 1000), "a gateway with a horizon takes no message")
    with open(s.path("doctype.xml"), "w") as f:
        f.write('<!DOCTYPE x [<!ENTITY a "b">]>' + order(17, "iso-n", uetr=new()))
    expect("I12", s.send([a], read(f.name))[:2], ("refused", "invalid_message"), "a DOCTYPE")


@contextlib.contextmanager
def instant_payments(r):
    """Random ones from processor 0 to 1, sent again and answered twice."""
    s, going, threads = Bank(r), [True], []

    def told(side, reference, status, **more):
        s.claim("B9", status[0], f"the {side} of {reference} had no final status in 60 s")
        if status[0]:
            r.record.write("iso-status", side=side, reference=reference, status=status[0], reason=status[1], **more)

    def payer(n):
        rng = s.c.rng("iso", n)
        while going:
            reference, amount = f"iso-r{rng.getrandbits(50)}", rng.choice([1, 3, 9, 5000])
            terms = [f"0:{QUIET + 70 + rng.randrange(9)}", f"1:{QUIET + 70 + rng.randrange(9)}", str(amount)]
            ids = rng.choice([dict(uetr=uuid.uuid4()), dict(txid=reference), dict(uetr=uuid.uuid4(), txid=reference), {}])
            text = pacs008(*terms[:2], reference, amount, limit=rng.choice([0.1, 0.4, 3, 6]), name="Secret " + reference, **ids)
            for status in s.together(*[lambda: s.send(s.c.of[0], text)] * rng.choice([1, 1, 2])) + [s.send(s.c.of[0], text)]:
                told("payer", reference, status, terms=terms)
            time.sleep(0.2)

    def answer(reference, names, status):
        told("payee", reference, s.reply(s.c.of[1], reference, names, status))

    def payee():
        rng, after = s.c.rng("iso payee"), s.height()
        while going:
            if got := s.next_message(rng.choice(s.c.of[1]), after, 1):
                after, reference = got[0], tag("EndToEndId", got[1]) or ""
                for _ in range(rng.choice([0, 1, 1, 1, 2]) if reference.startswith("iso-r") else 0):
                    names = rng.choice([f"<OrgnlUETR>{tag('UETR', got[1])}</OrgnlUETR>", by_message(got[1])])
                    threads.append(r.record.spawn(answer, reference, names, rng.choice(["ACSP", "ACCP", "RJCT"])))
            else:
                time.sleep(0.02)
    threads += [r.record.spawn(payer, n) for n in range(8)] + [r.record.spawn(payee)]
    yield
    going.clear()
    each(list(threads), lambda t: t.join(70))


@scenario(shape="1x4", rate=LIGHT)
def iso_crash(r):
    with instant_payments(r):
        time.sleep(6)
        with r.fault("hurt gateways", "P16"):
            r.hurt_gateways(25)
        with r.fault("kill everything", "O4", "B2", within=20):
            power_cut(r)
        time.sleep(5)


@scenario(shape="1x4", rate=LIGHT)
def iso_hostile(r):
    """One processor tries to jam or mislead another's messages, and a token with only pay tries to read."""
    s = Bank(r)
    a, b, third = s.payer, s.payee, s.c.of[2][0]
    of = lambda p, index: f"{p}:{QUIET + index}"
    by = lambda u: f"<OrgnlUETR>{u}</OrgnlUETR>"

    def well_formed(text):
        try:
            return xml.etree.ElementTree.fromstring(text.encode()) is not None
        except xml.etree.ElementTree.ParseError:
            return False

    def delivered(at, g=b):
        got = until(lambda: s.next_message(g, at - 1), 6)
        return got[1] if got and got[0] == at else ""
    odd = [dict(reference=x) for x in ("\x01\x00", "\x01", "\uffff\ufffe", "x" * 64, " ", "]]><!--", "é" * 32)]
    odd += [dict(memo="00", raw_memo=True), dict(memo="ab" * 2048, raw_memo=True), dict(memo="ab" * 28, raw_memo=True), dict(hold_until=stamp(now() + 30 * 86400)), dict(hold_until=stamp(now() + 300), memo="cd" * 200, raw_memo=True)]
    odd += [dict(deadline="2262-04-11T00:00:00Z")]
    for terms in odd:
        at = (s.answer(a, [s.transfer(0, 1, 1, 1, **terms)], 10) or [{}])[0].get("position")
        if at:
            s.claim("I3", well_formed(text := delivered(at)), f"a transfer with {str(terms)[:80]} was delivered as {text[:300]!r}")
    for g in (a, b):
        s.balance(g, 1)
        code, text = s.get(g, f"/v1/iso20022/statements/{of(g.processor, 1)}")
        s.claim("I10", code == 200 and well_formed(text), f"the camt.053 after odd transfers: {code} {str(text)[:200]}")

    # A key that was used in JSON is no UETR; nor does a pacs.002 change what JSON has settled.
    t = s.transfer(0, 2, 1, 10, key=str(uuid.uuid4()), reference="iso-a")
    s.answer(a, [t])
    told = s.send([a], pacs008(of(0, 2), of(1, 2), "iso-a", 10, uetr=t["key"]))
    s.claim("I6", told[:2] == ("RJCT", "AM05") and s.balance(a, 2) == 990, f"a pacs.008 whose UETR is the key of a plain transfer: {told}")
    text, told = s.offer(a, pacs008(of(0, 3), of(1, 3), "iso-b", uetr=(u := uuid.uuid4())))
    s.answer(b, [{"key": dated_key(s.rng, now()), "hold": int(tag("ClrSysRef", text)), "action": "accept"}], op="resolutions")
    late = s.reply([b], "iso-b", by(u), "RJCT")
    s.claim("I2", (late[0], told()[0]) == ("ACSC", "ACSC"), f"a refusal after an acceptance in JSON: {late}")

    # Another payer takes the UETR that the payee was given for a plain transfer, and those that later positions would get.
    plain = [s.answer(a, [s.transfer(0, 4, 1, 50, reference="iso-c")])[0]["position"] for _ in range(2)]
    given = [tag("UETR", delivered(at)) for at in plain]
    s.note(f"positions {plain} were given the UETRs {given}")
    text, told = s.offer(third, pacs008(of(2, 4), of(1, 4), "iso-c", 50, uetr=given[0]))
    if text:
        s.claim("I7", tag("UETR", text) != given[0], "two payments were delivered under one UETR")
        s.reply([b], "iso-c", by(tag("UETR", text)), "ACSP")
    told()
    ahead = given[0][:24] + f"{s.height() + 5000:012x}"
    text, told = s.offer(third, pacs008(of(2, 4), of(1, 4), "iso-c2", 1, uetr=ahead, limit=2))
    s.claim("I7", not text or tag("UETR", text) != ahead, "a payer keeps the UETR that a later position will be given")
    told()
    back = s.send([b], pacs004("R1", ("iso-c", by(given[0])), 50))
    s.claim("P25", (back[0], s.balance(a, 4)) == ("ACSC", 950), f"a return by the UETR that was given, which another payer has used since: {back}")

    # The first payer's payment lapses or is rejected; the second has its UETR. A late answer to the first must not accept the second.
    text, told = s.offer(a, pacs008(of(0, 5), of(1, 5), "iso-d", uetr=(u := uuid.uuid4()), limit=1.5))
    told()
    second, told = s.offer(third, pacs008(of(2, 5), of(1, 5), "iso-d", uetr=u, limit=5))
    late = s.reply([b], "iso-d", by(u), "ACSP")
    s.claim("I7", late[:2] == ("RJCT", "AB05") and told()[0] == "RJCT" and tag("UETR", second) != str(u), f"a late answer, after another payer took the UETR: {late}")
    uetrs = [tag("UETR", delivered(int(tag("ClrSysRef", x)))) for x in (text, second)]
    with r.fault("the payee's gateways lose their folders", "P16"):
        each(s.c.of[1], Process.wipe)
    again = [tag("UETR", delivered(int(tag("ClrSysRef", x)), s.c.of[1][1])) for x in (text, second)]
    s.claim("I7", again == uetrs, f"UETRs were {uetrs}, and are {again} at a wiped standby")

    # The three ways to name a payment in an answer, each alone, and each against the UETR of another payment.
    for name in ("OrgnlClrSysRef", "ClrSysRef", "OrgnlMsgId"):  # the schema of pacs.002 has only ClrSysRef
        way = by_message if name == "OrgnlMsgId" else lambda text: f"<{name}>{tag('ClrSysRef', text)}</{name}>"
        (one, told_one), (two, told_two) = (s.offer(a, pacs008(of(0, 8), of(1, 8), "iso-g", n, uetr=uuid.uuid4(), limit=4)) for n in (1, 2))
        mixed = s.reply([b], "iso-g", way(one) + by(tag("UETR", two)) if name == "OrgnlMsgId" else by(tag("UETR", two)) + way(one), "ACSP")
        alone = s.reply([b], "iso-g", way(one), "ACSP")
        s.note(f"an answer by {name}: {alone}; against another's UETR: {mixed}")
        if name != "ClrSysRef":
            s.claim("I2", alone[0] == "ACSC", f"a pacs.002 that names an open payment by {name} got {alone}, and the payer {told_one()}")
            s.claim("I2", mixed[:2] == ("PDNG", "AG09"), f"a pacs.002 whose {name} names one payment and whose UETR names another got {mixed}; the second payer got {told_two()}")

    # Only pay.
    token = r.net.tool("token", "add", "pay", "--scopes", "pay", "--token-file", b.flag("--token-file")).stdout.strip()
    time.sleep(1.5)
    text, told = s.offer(a, pacs008(of(0, 6), of(1, 6), "iso-e", 777, uetr=(u := uuid.uuid4()), name="Hidden"))
    at = f"<OrgnlClrSysRef>{tag('ClrSysRef', text)}</OrgnlClrSysRef>"
    r.record.write("iso-answer", reference="iso-e", action="accept")
    said = [str(s.get(b, "/v1/iso20022/messages", raw=m, token=token, wait=3)[1]) for m in (
        pacs002(by_message(text), "PDNG"), pacs002(by_message(text), "ACSP"), pacs002(by(u), "ACSP"),  # by position it needs read too
        *(m for n, way in enumerate((at, by(u))) for m in (pacs004(f"R2{n}", ("iso-e", way), 900), pacs004(f"R3{n}", ("wrong", way), 1), pacs004(f"R4{n}", ("iso-e", way), 1))))]
    leaks = [x for x in said if re.search(rf">7\.77<|\b777\b(?!Z)|\b[01]:{QUIET + 6}\b|000000{QUIET + 6}|Hidden", re.sub(r"<(MsgId|OrgnlMsgId|CreDtTm|DtTm|AccptncDtTm|OrgnlUETR|ClrSysRef)>[^<]*", "", x))]
    s.claim("P13", not leaks and told()[0] == "ACSC", f"a token with only pay read {leaks[:1]}, and its acceptance left the payer with {told()}")
    s.claim("P13", s.get(b, "/v1/iso20022/messages?after=0", token=token)[0] == 403, "a token with only pay fetches messages")

    # Memos outlive a rotation.
    s.claim("P28", until(lambda: "posted" in str(s.get(b, "/v1/rotations", raw='{"key":"77"}')[1]), 20), "the payee rotates its key")
    with r.fault("the payee's gateways restart after a rotation", "P28"):
        each(s.c.of[1], Process.wipe)
    s.claim("I8", "Hidden" in delivered(int(tag("ClrSysRef", text))), "an old memo is read after rotate-key")
    text, told = s.offer(a, pacs008(of(0, 7), of(1, 7), "iso-f", uetr=uuid.uuid4(), name="Later", limit=3))
    s.claim("I8", "Later" in (text or ""), "a new memo is read after rotate-key")
    told()


@scenario(shape="1x4", rate=LIGHT)
def returns(r):
    """Many returns of each payment race at three gateways with different horizons, which are killed and wiped. The judge adds them up."""
    s, going = Operator(r), [True]

    def give_back(rng, at, index):
        g = rng.choice(s.c.of[2])
        items = [s.transfer(2, index, 0, rng.choice([10, 7, 3, 1]), returns=at) for _ in range(rng.choice([1, 1, 2]))]
        if rng.random() < 0.2:
            items[0]["deadline"] = stamp(now() - 1)
        if rng.random() < 0.2:
            items[0]["linked"] = True
            items.append(s.transfer(2, 99, 0, rng.choice([1, 10 ** 6])))
        time.sleep(rng.choice([0, 0, 0, 1, 4.5, 6]))
        for _ in range(rng.choice([1, 2])):
            s.c.settle(2, "transfers", items, rng, g if rng.random() < 0.7 else None)

    def payer(n):
        rng = s.c.rng("returns", n)
        while going:
            paid = s.c.settle(0, "transfers", [s.transfer(0, n, 2, 10)], rng)[0]
            if paid["outcome"] == "posted":
                each([r.record.spawn(give_back, s.c.rng(paid["position"], m), paid["position"], n) for m in range(4)], lambda t: t.join())
    threads = [r.record.spawn(payer, n) for n in range(6)]
    time.sleep(15)
    with r.fault("hurt gateways", "P16", "P19"):
        r.hurt_gateways(25)
    going.clear()
    s.claim("B9", until(lambda: not any(t.is_alive() for t in threads), 60), "every return has an answer within 60 s")

    # A chain gives back too much by itself, beside a sound transfer. No key is taken, so that is no conflict.
    at = s.answer(s.payer, [s.transfer(0, 21, 2, 10)])[0]["position"]
    s.settle(s.c.of[2][0], [s.transfer(2, 21, 0, 6, returns=at, linked=True), s.transfer(2, 21, 0, 6, returns=at), s.transfer(2, 21, 0, 1)])

    # A payment grows older than a gateway's horizon. The keys of its returns do not.
    none, short, _ = s.c.of[2]
    at = s.answer(s.payer, [s.transfer(0, 20, 2, 10)])[0]["position"]
    time.sleep(15)
    logged = [s.transfer(2, 20, 0, 1, returns=at)]
    first, again, new = s.answer(none, logged), s.settle(short, logged), s.settle(short, [s.transfer(2, 20, 0, 1, returns=at)])
    s.note(f"the return of an old payment: {first}; again, with a horizon: {again}; a new one, with a horizon: {new}")


@scenario(shape="1x4", rate=LIGHT)
def old_returns(r):
    """W2r: returns of old payments are logged, and sent again at once to a gateway with a horizon that has just met a fault."""
    s = Operator(r)
    none, short, long = s.c.of[2]
    pay = lambda: s.answer(s.payer, [s.transfer(0, 20, 2, 10)])[0]["position"]
    ahead = lambda amount=1, **more: s.transfer(2, 20, 0, amount, key=dated_key(s.rng, now() + 8), **more)  # so it is young for 13 s
    faults = r.rng.sample(["frozen", "killed", "wiped", "rolled back", "cut off", "stalled"], 6)
    payments = [[pay() for _ in range(4)] for _ in faults]
    short.backup()
    time.sleep(12)
    for how, (a, b, c, d) in zip(faults, payments):
        if how == "cut off" and not r.net.isolated:
            continue
        with r.fault(f"returns are logged while a gateway with a horizon is {how}", "P19", "P16"):
            {"frozen": short.pause, "killed": short.kill, "wiped": short.wipe, "rolled back": short.roll_back,
             "cut off": lambda: r.net.partition([short]), "stalled": short.pause}[how]()
            requests = [[ahead(10, returns=a)], [ahead(linked=True), ahead(returns=b)], [ahead(returns=c, linked=True), ahead(2, returns=c)],
                        [ahead(returns=d, deadline=stamp(now() - 1))]]
            for items in requests:
                s.answer(r.rng.choice([none, none, long]) if how == faults[0] else none, items)
            if how == "stalled":
                each(r.all, Process.pause)
            short.resume()
            short.start()
            requests += [requests[0] + [ahead()], [{**requests[0][0], "amount": "9"}], [{**requests[1][0]}, ahead(returns=b)]]
            again = [r.record.spawn(s.settle, short, items) for items in requests]
            time.sleep(3)
        each(again, lambda t: t.join(30))

    # A transfer is paid, and is sent again beside a new return of an old payment.
    paid = [ahead()]
    s.settle(short, paid)
    s.settle(short, paid + [ahead(returns=payments[0][3])])

    # The payment passes the horizon while its return waits, at a gateway that may be killed.
    for kill in (False, True):
        with r.fault("a return waits while its payment grows old", "P19"):
            at = pay()
            s.pays(short)
            each(r.all, Process.pause)
            requests = [[ahead(6, returns=at)], [ahead(), ahead(6, returns=at)]]
            waiting = [r.record.spawn(s.settle, short, items) for items in requests]
            time.sleep(7)
            if kill:
                short.kill()
        each(waiting, lambda t: t.join(30))
        s.note(f"returns that waited while their payment grew old: {[s.settle(g, items) for g in (short, none) for items in requests]}")


@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def iso_scheme(r):
    """Instant payments are sent again across a suspension, and after each side's key has been replaced."""
    s = Bank(r)
    a, b = s.payer, s.payee
    of = lambda p, index: f"{p}:{QUIET + index}"
    by = lambda u: f"<OrgnlUETR>{u}</OrgnlUETR>"
    order = lambda index, **more: pacs008(of(0, index), of(1, index), f"iso-{index}", **more)

    # Doubles inside one message.
    def twice(first, second, part):
        other = re.search(f"<{part}>.*</{part}>", second)[0]
        return first.replace(f"</{part}>", f"</{part}>" + other).replace("<NbOfTxs>1<", "<NbOfTxs>2<")
    statuses = lambda g, text: re.findall("<TxSts>(....)", str(s.get(g, "/v1/iso20022/messages", raw=text, wait=10)[1]))
    at = s.height()
    statuses(a, twice(order(1, txid="D", uetr=uuid.uuid4(), limit=2), order(1, txid="D", uetr=uuid.uuid4(), limit=2), "CdtTrfTxInf"))
    lines = s.get(a, f"/v1/accounts/{of(0, 1)}/statement?after={at}")[1]["lines"]
    s.claim("I6", sum(x["outcome"] == "held" for x in lines) <= 1, f"one TxId twice in one message: {lines}")
    text, told = s.offer(a, order(2, uetr=(u := uuid.uuid4())))
    for action in ("accept", "refuse"):
        r.record.write("iso-answer", reference="iso-2", action=action)
    said = statuses(b, twice(pacs002(by(u), "RJCT"), pacs002(by(u), "ACSP"), "TxInfAndSts"))
    s.claim("I2", said == ["PDNG"] * 2 and told()[:2] == ("RJCT", "AB05"), f"a refusal and an acceptance in one message got {said}, and the payer {told()}")
    s.pay(order(3, uetr=(u := uuid.uuid4())))
    said = statuses(b, twice(pacs004("A", ("iso-3", by(u)), 10), pacs004("B", ("iso-3", by(u)), 10), "TxInf"))
    s.claim("I5", sorted(said) == ["ACSC", "RJCT"] and s.balance(a, 3) == 1000, f"two full returns in one message: {said}")

    # A payee accepts while it is suspended, and again when it is reinstated.
    with r.fault("suspend the payee while a payment is open", "O7"):
        offered = now()
        text, told = s.offer(a, order(4, uetr=(u := uuid.uuid4())))
        s.enact("--suspend", "1", wait=False)
        r.record.write("iso-answer", reference="iso-4", action="accept")
        first = s.send([b], pacs002(by(u), "ACSP"), 2)
        s.enact("--reinstate", "1", wait=False)
        left = now()
        second = s.reply([b], "iso-4", by(u), "ACSP")
        s.note(f"an acceptance while suspended: {first}; when reinstated: {second}, after {now() - left:.0f} s; the payer: {told()}")
        s.claim("I2", first[0] in (None, second[0]) and second[0] == told()[0], f"the payee was told {first} and {second}, and the payer {told()}")
        if left - offered < 20:  # the payment's time limit
            s.claim("C1", second[0] == "ACSC", f"a reinstated payee accepted an open payment in time, and got {second}")
        else:
            r.record.write("mistake", what=f"the two amendments took {left - offered:.0f} s, so the acceptance could not be in time")

    # Keys are replaced.
    sent = [order(5, uetr=(u := uuid.uuid4())), order(6, txid="K"), order(7), order(8, uetr=uuid.uuid4(), txid="L")]
    first = [s.pay(x) for x in sent]
    back = pacs004("K1", ("iso-5", by(u)), 6)
    returned = s.send([b], back)
    for p in (1, 0):
        with r.fault(f"replace the key of processor {p}", "O7"):
            folder = s.path(f"new-{p}")
            r.net.tool("keygen", "processor", f"processor-{p}", "--dir", folder, "--genesis", r.net.genesis_file)
            s.enact("--rekey-processor", folder + "/descriptor.json", through=s.c.of[3][0], wait=False)
            former = s.c.of[p][0].command[s.c.of[p][0].command.index("--key-file") + 1]
            for g in s.c.of[p]:
                g.kill()
                set_flag(g, "--key-file", f"{folder}/processor-processor-{p}.key")
        time.sleep(2 * s.epoch)

        # Without the former key, only that processor's own copies may stay pending, and none is paid.
        copies = [(a, x, was) for x, was in zip(sent, first)] + [(a, order(8, uetr=uuid.uuid4(), txid="L"), ("RJCT", "AM05", 0)), (b, back, returned)]
        for (g, _, was), got in zip(copies, s.together(*[lambda g=g, x=x: s.send([g], x, 25) for g, x, _ in copies])):
            s.claim("I1", got == was or g.processor == p and got[0] is None, f"what must get {was} got {got}, without the former key of processor {p}")
        s.claim("P24", [s.balance(a, n) for n in (5, 6, 7, 8)] == [996] + [990] * 3, f"nothing is paid again without the former key of processor {p}")
        s.claim("I5", (x := s.send([b], pacs004(f"K3{p}", ("iso-5", by(u)), 5 + 2 * p)))[:2] == ("RJCT", "AM09"), f"too large a return, without the former key of processor {p}: {x}")
        with r.fault(f"give processor {p} its former key", "O7"):
            for g in s.c.of[p]:
                g.kill()
                g.command += ["--former-key-file", former]
        again = s.together(*[lambda x=x: s.send([a], x, 25) for x in sent])
        s.claim("I1", again == first, f"payments that got {first} got {again}, when they were sent again after the key of processor {p} was replaced")
        s.claim("P24", [s.balance(a, n) for n in (6, 7, 8)] == [990] * 3, f"payments that were sent again after the key of processor {p} was replaced are paid once")
        s.claim("I6", (x := s.pay(order(8, uetr=uuid.uuid4(), txid="L")))[:2] == ("RJCT", "AM05"), f"a used TxId, after the key of processor {p} was replaced: {x}")
        s.claim("I1", (x := s.send([b], back)) == returned, f"a return that got {returned} got {x}, when it was sent again after the key of processor {p} was replaced")
        s.claim("I5", (x := s.send([b], pacs004(f"K2{p}", ("iso-5", by(u)), 6)))[:2] == ("RJCT", "AM09"), f"too large a return, after the key of processor {p} was replaced: {x}")
        text, told = s.offer(a, order(9 + p, uetr=uuid.uuid4(), name="Fresh", limit=2))
        s.claim("I8", "Fresh" in (text or ""), f"a new memo is read two epochs after the key of processor {p} was replaced")
        told()


# Disks and liars.

@scenario(shape="1x4", rate=1500)
def full_disk(r):
    """A validator's disk fills, and a gateway's. It needs root, for tmpfs."""
    s, v = Operator(r), r.all[1]
    if not r.net.isolated:
        return print("   skipped: it needs root")
    for p in (v, s.payee):
        with r.fault(f"the disk of {p.name} fills", "O9"):
            p.kill()
            p.backup()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", p.data], check=True)
            shutil.copytree(p.data + ".old", p.data, dirs_exist_ok=True)
            p.start()
            time.sleep(5)
            p.lying = True  # it may exit
            subprocess.run(["dd", "if=/dev/zero", f"of={p.data}/filler", "bs=4096"], capture_output=True)
            exited = until(lambda: not p.child, 40 if p is v else 10)
            if p is v:
                s.claim("O9", exited and b"no space" in read(p.log), f"a validator with a full disk says why and exits: {read(p.log)[-200:]}")
            p.start()
            p.lying = True
            time.sleep(3)
            os.remove(p.data + "/filler")
    r.net.hurt.append(v)
    s.claim("P16", s.pays(s.payee), "a gateway pays once there is room again")
    for p in (v, s.payee):
        with r.fault("back to the usual disk", "O9"):
            p.kill()
            p.backup()
            subprocess.run(["umount", p.data], check=True)
            p.roll_back()


@scenario(epoch="4s", shape="1x7", rate=LIGHT)
def amend_liars(r):
    """W6 and L8, as far as the stock liar goes: amendments, then audits and wiped gateways among f liars."""
    s = Operator(r)
    if not r.args.liar:
        return print("   skipped: it needs --liar")
    with r.fault("amendments among f liars", "O7", "B10", "B8"):
        r.lie(r.all[:2], "censor,equivocate,false-answers,fence,forge,slow,withhold")
        r.net.all_vote(20)
        s.enact("--quota", "4=open_holds:500")
        s.enact("--quota", "4=open_holds:600")
        for n in range(8):
            g = r.net.gateways[n % 3]
            g.wipe()
            g.start()
            at = max(s.c.high.values())
            time.sleep(1)
            done, result = s.audit(timeout=40)
            s.claim("A5", result.get("position", 0) >= at, f"an audit among liars ended at {result.get('position')} of {at}: {done.stderr[-200:]}")
            s.claim("B9", s.pays(g, 40), f"the wiped {g.name} pays among liars within 40 s")


# The scheme.

@scenario(epoch="4s", shape="1x4", rate=LIGHT)
def scheme(r):
    """Suspension, embargoes, the bounds on holds and a replaced key, beside random payments that the judge replays."""
    s, net = Operator(r), r.net
    authority = Process(net, "gateway-65535", net.dev["authority"])
    s.c.high[65535] = 0
    authority.start()
    outcome = lambda g, item, op="transfers": (s.answer(g, [item], op=op) or [{}])[0].get("outcome")
    key = lambda: dated_key(s.rng, now())
    embargo = lambda account, frozen: outcome(authority, {"key": key(), "account": account, "frozen": frozen}, "embargoes")
    account = f"0:{QUIET + 1}"
    with r.fault("embargoes, and wiped gateways and a wiped validator", "O2", "P16"):
        got = [embargo(account, True), embargo("0:1", True), embargo("1:4", True), outcome(s.payer, {"key": key(), "account": account, "frozen": False}, "freezes")]
        time.sleep(10)
        each(s.c.of[0] + r.all[:1], Process.wipe)
    got += [outcome(s.payer, s.transfer(0, 1, 1)), outcome(s.payee, s.transfer(1, 1, 0)), s.get(s.payer, f"/v1/accounts/{account}", wait=10)[1].get("embargoed"),
            s.c.post(s.payer, "embargoes", [{"key": key(), "account": account, "frozen": False}]), embargo(account, False), embargo("0:1", False), outcome(s.payer, s.transfer(0, 1, 1))]
    s.claim("C2", got == ["posted"] * 4 + ["account_frozen", "posted", True, 403, "posted", "posted", "posted"], f"an embargo: {got}")

    hold = lambda p, to, seconds=40: s.answer(s.c.of[p][0], [s.transfer(p, 2, to, hold_until=stamp(now() + seconds))])[0]
    resolve = lambda p, h, action: outcome(s.c.of[p][0], {"key": key(), "hold": h["position"], "action": action}, "resolutions")
    s.claim("C5", hold(3, 4, 32 * 86400)["outcome"] == "over_quota", "a hold of 32 days")
    s.enact("--quota", "3=open_holds:8")
    got = [hold(3, to, 6)["outcome"] for to in [4] * 6 + [0]]
    s.claim("C5", got == ["held"] * 4 + ["over_quota"] * 2 + ["held"], f"with a quota of eight, six holds to a silent payee and one to another: {got}")
    time.sleep(6)

    with r.fault("suspend processors, and kill everything", "O4", "B2", within=20):
        to_it, to_it_too, from_it = hold(3, 4), hold(3, 4), hold(4, 3)
        s.enact("--suspend", "4", "--suspend", "1", wait=False)
        got = [outcome(s.c.of[3][0], s.transfer(3, 3, 4)), outcome(s.c.of[4][0], s.transfer(4, 3, 3)),
               resolve(4, to_it, "accept"), resolve(4, to_it_too, "refuse"), resolve(3, from_it, "accept")]
        s.claim("C1", got == ["suspended"] * 3 + ["released", "posted"], f"while suspended: {got}")
        time.sleep(3)
        power_cut(r)
    with r.fault("replace a stolen key, which the thief has rotated", "O7"):
        g = s.c.of[4][0]
        thief = net.standby(g, "thief")
        os.makedirs(s.path("thief"))
        set_flag(thief, "--key-file", shutil.copy(g.flag("--key-file"), s.path("thief")))
        g.kill()
        thief.start()
        s.claim("P28", until(lambda: "posted" in str(s.get(thief, "/v1/rotations", raw='{"key":"666"}')[1]), 30), "the thief rotates")
        thief.lying = True  # it may exit
        net.tool("keygen", "processor", "processor-4", "--dir", s.path("new"), *s.genesis)
        s.enact("--rekey-processor", s.path("new/descriptor.json"), "--reinstate", "4", "--reinstate", "1", wait=False)
        theft = s.answer(thief, [s.transfer(4, 4, 3, 999)], 8)
        s.claim("C3", not theft, f"the old key logged {theft}")
        set_flag(g, "--key-file", s.path("new/processor-processor-4.key"))
        g.start()
        s.claim("C3", s.pays(g) and s.balance(g, 4) == 1000, "the new key pays, on the old folder")
        dismiss(r, thief)
        g.wipe()
        g.start()
        s.claim("C3", s.pays(g), "the new key pays, on an empty folder")
    s.claim("C1", outcome(s.payee, s.transfer(1, 5, 0)) == "posted", "a reinstated processor pays")
