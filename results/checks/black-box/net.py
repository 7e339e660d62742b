"""A network of real processes, the record, and what can be done to a process."""
import ctypes
import functools
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

now = time.time


def tolerated(n):
    return (n - 1) // 3


def quorum(n):
    return (n + tolerated(n)) // 2 + 1


def until(test, seconds, step=0.2):
    end = now() + seconds
    while not (result := test()) and now() < end:
        time.sleep(step)
    return result


def fetch(url, method="GET", body=None, token=None, timeout=2):
    """Gives (status, headers, text). The status is 0 if no whole answer came."""
    u = urlsplit(url)
    c = http.client.HTTPConnection(u.netloc, timeout=timeout)
    try:
        c.request(method, u.path + (u.query and "?" + u.query), body, {"Authorization": f"Bearer {token}"} if token else {})
        r = c.getresponse()
        return r.status, r.headers, r.read().decode()
    except (OSError, http.client.HTTPException) as e:
        return 0, {}, type(e).__name__
    finally:
        c.close()


@functools.cache
def vdso_clock():
    """Where clock_gettime is in the vDSO."""
    with open("/proc/self/maps") as f:
        begin = int(next(l for l in f if "[vdso]" in l).split("-")[0], 16)
    return ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - begin


class Record:
    """One line of JSON for every call, fault and observation."""

    def __init__(self, path):
        self.file, self.lock = open(path, "w"), threading.Lock()

    def write(self, k, **fields):
        line = json.dumps({"k": k, "t": now(), **fields}, separators=(",", ":"))
        with self.lock:
            if not self.file.closed:
                self.file.write(line + "\n")

    def claim(self, promise, ok, what):
        """Records a check that needs nothing from the log."""
        self.write("claim", id=promise, ok=bool(ok), what=what)

    def spawn(self, work, *args):
        def guarded():
            try:
                work(*args)
            except Exception:
                self.write("mistake", what=traceback.format_exc())
        t = threading.Thread(target=guarded, daemon=True)
        t.start()
        return t


class Process:
    def __init__(self, net, name, entry):
        self.net, self.name, self.command, self.data = net, name, list(entry["command"]), entry["data_dir"]
        self.env = dict(e.split("=", 1) for e in entry.get("env", []))
        self.url, self.token = entry.get("url") or entry["status_url"], entry.get("token")
        self.id, self.processor, self.horizon = entry.get("id"), entry.get("processor"), entry.get("horizon")
        self.child, self.paused, self.cut, self.lying, self.back = None, None, False, False, False
        self.user = self.clock = None
        self.group = 50000 + len(net.processes)  # the firewall tells processes apart by group
        self.log = os.path.join(net.folder, "logs", name + ".log")
        net.processes.append(self)

    def note(self, what):
        self.net.record.write("act", who=self.name, what=what)

    def flag(self, name):
        return self.command[self.command.index(name) + 1]

    def start(self, *extra, command=None):
        if self.child:
            return
        with open(self.log, "a") as log:
            self.child = subprocess.Popen((command or self.command) + list(extra), stdout=log, stderr=log, stdin=subprocess.DEVNULL,
                                          env={**os.environ, **self.env}, group=self.group if self.net.isolated else None, user=self.user)
        self.lying, self.back = command is not None, False
        self.net.lied |= self.lying
        if self.clock is not None:
            self.set_clock(self.clock)
        self.note("start " + " ".join(extra))

    def kill(self, sig=signal.SIGKILL):
        self.check_alive()
        child, self.child, self.back = self.child, None, False
        if child:
            self.note(sig.name)
            child.send_signal(sig)
            try:
                child.wait(30)
            except subprocess.TimeoutExpired:
                self.net.record.claim("G19", False, f"{self.name} ignored {sig.name} for 30 s")
                child.kill()
                child.wait()
        self.thawed()

    def check_alive(self):
        child = self.child
        if child and child.poll() is not None and self.child is child:
            self.child, self.back = None, False
            if not self.lying:
                with open(self.log, errors="replace") as f:
                    lines = f.readlines()
                why = next((l for l in lines if l.startswith(("panic", "fatal"))), lines[-1] if lines else "")
                self.net.record.claim("G19", False, f"{self.name} exited by itself with {child.returncode}: {why.strip()[:300]}")

    def pause(self):
        if self.child and not self.paused:
            self.paused, self.back = now(), False
            self.child.send_signal(signal.SIGSTOP)
            self.note("SIGSTOP")

    def resume(self):
        if self.child and self.paused:
            self.child.send_signal(signal.SIGCONT)
            self.note("SIGCONT")
            self.thawed()

    def set_clock(self, seconds):
        """Sets this process's wall clock so many whole seconds ahead, now and at each start. Go reads the time in the vDSO, so
        libfaketime does nothing. This sends the child's own copy of that to a system call and an addition (x86-64 only)."""
        self.clock = seconds
        if not self.child:
            return
        self.child.send_signal(signal.SIGSTOP)
        until(lambda: "\nState:\tT" in open(f"/proc/{self.child.pid}/status").read(), 5, 0.001)
        with open(f"/proc/{self.child.pid}/maps") as f:
            begin, end = (int(x, 16) for x in next(l for l in f if "[vdso]" in l).split()[0].split("-"))
        stub = bytes.fromhex("b8e4000000 0f05 85ff 750d 48b9") + seconds.to_bytes(8, "little", signed=True) + bytes.fromhex("48010e c3")
        entry = begin + vdso_clock()
        with open(f"/proc/{self.child.pid}/mem", "r+b", buffering=0) as f:
            os.pwrite(f.fileno(), stub, end - 64)
            os.pwrite(f.fileno(), b"\xe9" + (end - 64 - entry - 5).to_bytes(4, "little", signed=True), entry)
        if not self.paused:
            self.child.send_signal(signal.SIGCONT)
        self.note(f"clock {seconds:+} s")

    def thawed(self):
        if self.paused:
            self.net.record.write("paused", who=self.name, t0=self.paused)
        self.paused = None

    def wipe(self):
        self.kill()
        shutil.rmtree(self.data, ignore_errors=True)
        os.makedirs(self.data, 0o700)
        self.note("wipe")
        self.net.hurt.append(self)

    def backup(self):
        shutil.rmtree(self.data + ".old", ignore_errors=True)
        try:
            shutil.copytree(self.data, self.data + ".old")
        except shutil.Error:
            pass  # files that went away during the copy

    def roll_back(self, merge=False):
        self.kill() if merge else self.wipe()
        shutil.copytree(self.data + ".old", self.data, dirs_exist_ok=True)
        self.note("roll back")

    def damage(self, rng):
        """Flips a byte of one file, or cuts it short."""
        self.kill()
        files = sorted(p for d, _, names in os.walk(self.data) for p in (os.path.join(d, n) for n in names) if os.path.getsize(p))
        if files:
            with open(rng.choice(files), "r+b") as f:
                at = rng.randrange(f.seek(0, 2))
                f.seek(at)
                byte = f.read(1)[0]
                f.seek(at)
                f.truncate() if rng.random() < 0.3 else f.write(bytes([byte ^ 0x55]))
                self.note(f"damage {os.path.basename(f.name)} at {at}")
        self.net.hurt.append(self)

    def status(self):
        if not self.child or self.paused:
            return None
        code, _, text = fetch(self.url)
        return json.loads(text) if code == 200 else None


class Network:
    """Founded by `tidewater dev`. Each process is then run by its own `command`, so that its exit can be seen."""

    def __init__(self, binary, folder, record, flags):
        self.binary, self.folder, self.record = binary, folder, record
        self.dir = os.path.join(folder, "net")
        self.processes, self.hurt, self.seen, self.closed = [], [], {}, False
        self.lied = False
        self.isolated = bool(os.environ.get("CHECK_ISOLATED"))
        os.makedirs(os.path.join(folder, "logs"))
        if self.isolated:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            groups = ", ".join(f"{g} : {g}" for g in range(50000, 50400))
            self.nft("flush ruleset\ntable inet check {\nchain cut {\n}\nchain out {\ntype filter hook output priority 0;\n"
                     f"ct mark 0 tcp flags & (syn | ack) == syn ct mark set meta skgid map {{ {groups} }}\njump cut\n}}\n}}")
        with open(os.path.join(folder, "logs", "dev.log"), "w") as log:
            dev = subprocess.Popen([binary, "dev", "--dir", self.dir, *map(str, flags)], stdout=log, stderr=log)
        try:
            path = os.path.join(self.dir, "dev.json")
            until(lambda: os.path.exists(path) or dev.poll() is not None, 180)
            with open(path) as f:
                self.dev = json.load(f)
        finally:
            dev.terminate()
            dev.wait()
        with open(path, "w") as f:  # bench looks for it
            json.dump(self.dev, f)
        self.genesis_file = os.path.join(self.dir, "genesis.json")
        with open(self.genesis_file) as f:
            self.genesis = json.load(f)
        self.params = self.genesis["params"]
        self.validators = [Process(self, f"validator-{v['id']}", v) for v in self.dev["validators"]]
        self.gateways = [Process(self, f"gateway-{g['processor']}", g) for g in self.dev["gateways"] or []]
        self.ports = {v: self.genesis["validators"][v.id]["address"].rsplit(":", 1)[1] for v in self.validators}

    def start(self):
        for p in self.processes:
            p.start()
        self.record.spawn(self.watch)
        if self.all_vote(120) is None:
            raise RuntimeError("the network did not start")

    def standby(self, main, suffix, horizon=None):
        command, port, data = list(main.command), self.free_port(), main.data + suffix
        for flag, value in (("--listen", f"127.0.0.1:{port}"), ("--data-dir", data)):
            command[command.index(flag) + 1] = value
        command += ["--standby"] + (["--horizon", f"{horizon}s"] if horizon else [])
        self.gateways.append(Process(self, main.name + suffix, dict(
            command=command, data_dir=data, url=f"http://127.0.0.1:{port}", token=main.token, processor=main.processor, horizon=horizon)))
        return self.gateways[-1]

    @staticmethod
    def free_port():
        while True:
            with socket.socket() as s:
                try:
                    s.bind(("127.0.0.1", random.SystemRandom().randrange(12000, 20000)))
                    return s.getsockname()[1]
                except OSError:
                    pass

    def nft(self, script):
        subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)

    def partition(self, side):
        """Drops every packet between these processes and the others. Clients and status ports are not touched."""
        rest = [p for p in self.processes if p not in side]
        for callers, called in ((side, rest), (rest, side)):
            if ports := ", ".join(self.ports[v] for v in called if v in self.ports):
                groups = ", ".join(str(p.group) for p in callers)
                self.nft(f"add rule inet check cut ct mark {{ {groups} }} meta l4proto tcp ct original proto-dst {{ {ports} }} drop")
        for p in side:
            p.cut, p.back = True, False
            p.note("cut off")

    def heal(self):
        if self.isolated:
            self.nft("flush chain inet check cut")
        for p in self.processes:
            p.cut = False

    def watch(self):
        """Twice a second, notes who is sound: honest, and seen to vote and keep up since the last fault."""
        with ThreadPoolExecutor(8) as pool:
            while not self.closed:
                for p in self.processes:
                    p.check_alive()
                fleet = list(self.validators)
                children = [v.child for v in fleet]
                seen = {v: s for v, c, s in zip(fleet, children, pool.map(Process.status, fleet)) if s and c is v.child}
                before = max((s["round"] for v, s in self.seen.items() if not v.lying), default=0)
                for v, s in seen.items():
                    v.back = not v.cut and not v.paused and (v.back or s["voting"] and s["round"] >= before)
                self.seen = seen
                self.record.write("fleet", sound={v.id: [s["epoch"], s["committee"]] for v, s in seen.items() if v.back and not v.lying},
                                  round=before, leaders=[v.id for v, s in seen.items() if s["leads_committee"]],
                                  seal=[v.id for v, s in seen.items() if s["leads_seal"]])
                time.sleep(0.5)

    def all_vote(self, seconds, among=None):
        """Gives the seconds until all of them are sound again, or None."""
        t0 = now()
        return now() - t0 if until(lambda: all(v.back for v in among or self.validators), seconds) else None

    def committees(self):
        """The members of each committee, with its leader first."""
        until(lambda: len({s["epoch"] for v, s in self.seen.items() if v.back}) == 1, 5, 0.05)
        seen = self.seen
        return [sorted((v for v in seen if seen[v]["committee"] == c), key=lambda v: (not seen[v]["leads_committee"], v.id))
                for c in range(self.params["committees"])]

    def seal_leader(self):
        return until(lambda: next((v for v, s in self.seen.items() if s["leads_seal"]), None), 10)

    def tool(self, *args, timeout=300):
        if args[:2] == ("amend", "submit"):
            self.record.write("amendment")
        try:
            return subprocess.run([self.binary, *map(str, args)], capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(args, 124, "", f"no end in {timeout} s")

    def close(self):
        self.closed = True
        for p in self.processes:
            p.kill()
