"""The processors' applications. They follow the guides, and record every call.

Processors 0 to 2 send payments of every kind through several gateways, and 2 has horizons. 3 sends only probes, and 4 the
background load. Accounts below HOT are busy and often short of money; those from QUIET on are for scripted checks.
"""
import http.client
import json
import queue
import random
import socket
import threading
import time
import uuid
from datetime import datetime, timezone
from urllib.parse import urlsplit

from net import fetch, now, until

HOT, QUIET, EACH, OPENING = 12, 1900, 2000, 1000
PROBER, LOADER = 3, 4


def stamp(t):
    return datetime.fromtimestamp(t, timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def dated_key(rng, t):
    return str(uuid.UUID(int=int(t * 1000) << 80 | 7 << 76 | rng.getrandbits(12) << 64 | 2 << 62 | rng.getrandbits(62)))


class Clients:
    def __init__(self, net, seed):
        self.net, self.record, self.seed = net, net.record, seed
        self.working = self.running = self.busy = self.probing = True
        self.threads, self.reached, self.open = [], {}, {}
        self.of, self.last = {}, threading.local()
        for g in net.gateways:
            self.of.setdefault(g.processor, []).append(g)
        self.writer = {p: gs[0] for p, gs in self.of.items()}
        self.sent = {p: [] for p in self.of}      # (op, items) that may be sent again
        self.paid = {p: [] for p in self.of}      # events to this processor
        self.high = {p: 0 for p in self.of}       # the highest position that it has seen
        self.holds = {p: queue.Queue() for p in self.of}

    def rng(self, *name):
        return random.Random(f"{self.seed} {name}")

    def spawn(self, work, *args):
        self.threads.append(self.record.spawn(work, *args))

    def call(self, g, op, path, items=None, token=None, wait=2, raw=None, **notes):
        body = raw or items and json.dumps({op: items})
        t0 = now()
        if raw:  # before it is sent, since the log may have it though no answer ever comes
            self.record.write("sent", p=g.processor, path=path, body=raw if isinstance(raw, str) else raw.decode())
        url = g.url + path + (("&" if "?" in path else "?") + f"wait={wait}s" if wait else "")
        status, headers, text = fetch(url, "POST" if body else "GET", body, token or g.token, (wait or 2) + 8)
        self.last.answered = now()
        answer = json.loads(text) if "json" in headers.get("Content-Type", "") else text
        self.record.write("call", t0=t0, gw=g.name, p=g.processor, op=op, path=path, wait=wait, items=items, status=status,
                          answer=answer, retry_after=headers.get("Retry-After"), **notes)
        if status == 200 and isinstance(answer, dict):
            best = max(r.get("position", 0) for r in answer.get("results", [answer]))
            self.high[g.processor] = max(self.high[g.processor], best)
        return status, answer

    def post(self, g, op, items, **more):
        status, answer = self.call(g, op, "/v1/" + op, items, **more)
        return answer["results"] if status == 200 else status

    def settle(self, p, op, items, rng, g=None):
        """Sends the same until every answer is final, moving to another gateway when one fails."""
        ticket, fixed = object(), g
        self.open[ticket] = (now(), p, items[0]["key"])
        while self.running:
            g = fixed or (rng.choice(self.of[p]) if rng.random() < 0.004 else self.writer[p])
            results = self.post(g, op, items)
            if isinstance(results, list) and all(r["status"] != "pending" for r in results) or results in (400, 403, 404, 409, 410, 422):
                del self.open[ticket]
                return results
            if not fixed and self.writer[p] is g and (not isinstance(results, list) or rng.random() < 0.2):
                self.writer[p] = rng.choice(self.of[p])
            if not isinstance(results, list):
                time.sleep(0.3)

    def key(self, p, rng):
        if p == 2:
            return dated_key(rng, now() + rng.choice([0] * 8 + [8, -4.8]))
        n = rng.getrandbits(rng.choice([60, 60, 127]))
        return str(n) if rng.random() < 0.7 else str(uuid.UUID(int=n)).upper()

    def transfer(self, p, rng, plain=False):
        source = f"{p}:{rng.randrange(HOT)}"
        while (to := f"{rng.randrange(3)}:{rng.randrange(HOT) if rng.random() < 0.98 else 9 * EACH}") == source:
            pass
        t = {"key": self.key(p, rng), "from": source, "to": to, "amount": str(rng.choice([1, 20, 150, 700]) + rng.randrange(50))}
        if not plain and rng.random() < 0.25:
            t["deadline"] = stamp(now() + rng.choice([-1, 0.05, 0.15, 0.5, 3, 60]))
        if not plain and rng.random() < 0.25:
            t["hold_until"] = stamp(now() + rng.choice([0.1, 0.4, 1, 4, 12, 25]))
        if not plain and rng.random() < 0.3:
            t["reference"] = rng.choice(['Invoice "7", café', "x" * 64, "<a&b>", "order"])
        return t

    def pay(self, p, n):
        rng = self.rng("pay", p, n)
        while self.working:
            time.sleep(rng.random() * 0.15)
            if not self.busy:
                continue
            op, dice, rival = "transfers", rng.random(), None
            items = [self.transfer(p, rng) for _ in range(rng.randint(1, 4))]
            if dice < 0.2:  # a chain; sometimes one of its keys also races by itself
                items.append(self.transfer(p, rng))
                rival = [dict(rng.choice(items))] if dice < 0.03 else None
                for t in items[:-1]:
                    t["linked"] = True
            elif dice < 0.25:  # two contents race for one key
                rival = [{**items[0], "amount": str(int(items[0]["amount"]) + 1)}]
            elif dice < 0.29:
                op, items = "freezes", [{"key": self.key(p, rng), "account": f"{p}:{rng.randrange(3)}", "frozen": rng.random() < 0.4}]
            elif dice < 0.30:
                op, items = "accounts", [{"key": self.key(p, rng), "profile": "customer"}]
            elif dice < 0.33 and self.paid[p]:
                e = rng.choice(self.paid[p][-20:])
                items = [{"key": self.key(p, rng), "from": e["to"], "to": e["from"], "amount": e["amount"], "returns": e["position"]}]
            elif dice < 0.45 and self.sent[p]:  # a late retry; sometimes with other contents
                op, items = rng.choice(self.sent[p])
                if op == "transfers" and dice < 0.36 and "returns" not in items[0]:
                    items = [{**items[0], "reference": "other"}] + items[1:]
                self.settle(p, op, items, rng)
                continue
            elif dice < 0.52:  # sent once only, so that a refusal can be held to its word
                self.post(self.writer[p], op, items + [{**items[0], "amount": "2.50"}] * (dice < 0.46))
                continue
            self.sent[p].append((op, items))
            if rival:
                self.spawn(self.settle, p, op, rival, self.rng(rival[0]["key"]))
            self.settle(p, op, items, rng)

    def resolve(self, p):
        rng = self.rng("resolve", p)
        while self.working:
            time.sleep(0.1)
            items = []
            while not self.holds[p].empty() and len(items) < 50:
                hold = self.holds[p].get()
                items += [{"key": self.key(p, rng), "hold": hold, "action": rng.choice(["accept", "accept", "refuse"])}
                          for _ in range(rng.choice([0, 1, 1, 1, 2]))]
            if items:
                self.sent[p].append(("resolutions", items))
                self.settle(p, "resolutions", items, rng)

    def read(self, g):
        """Each gateway has a reader of its own, which keeps asking whatever happens to it."""
        p, rng = g.processor, self.rng("read", g.name)
        while self.working:
            dice, account = rng.random(), f"{p}:{rng.randrange(HOT)}"
            keys = self.sent[p] and rng.choice(self.sent[p][-rng.choice([3, 50, 10 ** 6]):])[1]
            least = f"min_position={self.high[p]}" if rng.random() < 0.3 else ""
            if dice < 0.4 or not keys:
                status, _ = self.call(g, "balance", f"/v1/accounts/{account}?{least}", wait=1)
            elif dice < 0.5:
                status, _ = self.call(g, "balance", f"/v1/balances?accounts={p}:0,{p}:5,{p}:9&{least}", wait=1)
            elif dice < 0.7:
                status, _ = self.call(g, "lookup", f"/v1/transfers/{keys[0]['key']}", wait=1)
            elif dice < 0.76:
                after = max(0, self.high[p] - rng.choice([500, 5000, 10 ** 9]))
                status, _ = self.call(g, "statement", f"/v1/accounts/{account}/statement?after={after}&limit={rng.choice([3, 40])}&{least}", wait=1)
            elif dice < 0.82:
                end = now() - rng.choice([2, 12])
                after = max(0, self.high[p] - 40000) if g.horizon else 0
                status, _ = self.call(g, "statement", f"/v1/accounts/{account}/statement?after={after}&since={stamp(end - 2)}&before={stamp(end)}", wait=1)
            elif dice < 0.86:
                status, _ = self.call(g, "receipt", f"/v1/transfers/{keys[0]['key']}/receipt", wait=1)
            elif dice < 0.91:
                at = rng.choice(self.paid[p])["position"] if self.paid[p] and dice < 0.89 else max(1, self.high[p] - rng.randrange(-20, 60))
                status, _ = self.call(g, "receipt", f"/v1/receipts/{at}", wait=1)
            elif dice < 0.92 and g is self.writer[p] and self.busy:
                status, _ = self.call(g, "receipt", f"/v1/accounts/{account}/proof", wait=1)
            else:
                status, _ = self.call(g, "ready", "/readyz", wait=0)
            if dice < 0.04:
                self.call(g, *(("totals", f"/v1/position?{least}") if dice < 0.025 else ("open_holds", f"/v1/holds?limit=40&{least}")), wait=1)
            time.sleep(rng.random() * 0.08 if status else 0.03)

    def stream(self, g, after, seconds, take=lambda e: None, token=None):
        """Follows events for a while. Gives the status, and whether the gateway ended the stream."""
        t0, events, status, ended = now(), [], 0, True
        c = http.client.HTTPConnection(urlsplit(g.url).netloc, timeout=5)
        done = threading.Event()
        try:
            c.request("GET", f"/v1/events?after={after}", headers={"Authorization": f"Bearer {token or g.token}"})
            sock, r = c.sock, c.getresponse()
            status = r.status
            if status == 200:
                sock.settimeout(None)

                def leave():
                    nonlocal ended
                    until(lambda: done.is_set() or not self.running, seconds)
                    if not done.is_set():
                        ended = False
                        sock.shutdown(socket.SHUT_RDWR)
                self.record.spawn(leave)
                while (line := r.readline()).endswith(b"\n"):
                    if line.startswith(b"data:"):
                        events.append([now(), json.loads(line[5:])])
                        take(events[-1][1])
        except (OSError, http.client.HTTPException):
            pass
        done.set()
        self.record.write("stream", t0=t0, gw=g.name, p=g.processor, after=after, status=status, events=events, ended=ended)
        c.close()
        return status, ended

    def follow(self, p, home):
        """With a home, it stays at that gateway and reads long. Without, it moves about, and feeds the application."""
        rng, name = self.rng("follow", p, home and home.name), (p, home)
        self.reached[name] = 0

        def take(e):
            self.reached[name] = e["position"]
            if not home and e["outcome"] == "held" and not e.get("reference", "").startswith("iso") and (e["to"].startswith(f"{p}:") or rng.random() < 0.1):
                self.holds[p].put(e["position"])
            if not home and e["outcome"] == "posted" and e["to"].startswith(f"{p}:") and e["kind"] != "issue" and int(e["to"].split(":")[1]) < QUIET:
                self.paid[p].append(e)
        while self.running:
            g = home or rng.choice(self.of[p])
            status, _ = self.stream(g, self.reached[name], 90 if home else rng.uniform(1, 5), take)
            if status == 410 and home:
                code, answer = self.call(g, "status", "/v1/status", wait=0)
                self.reached[name] = answer["horizon_position"] if code == 200 else self.reached[name]
            time.sleep(0.1)

    def probe(self, rng):
        g, t0 = self.of[PROBER][0], now()
        t = {"key": self.key(PROBER, rng), "from": f"{PROBER}:{rng.randrange(QUIET)}", "to": f"{LOADER}:0", "amount": "1"}
        results = self.settle(PROBER, "transfers", [t], rng, g)
        self.record.write("probe", t0=t0, t=getattr(self.last, "answered", now()) if isinstance(results, list) else now(), answered=isinstance(results, list))
        if isinstance(results, list):
            self.call(g, "receipt", f"/v1/transfers/{t['key']}/receipt", probe=t0)

    def batch(self, rng, size):
        items = [{"key": str(rng.getrandbits(63)), "from": f"{LOADER}:{rng.randrange(QUIET)}", "amount": str(rng.randint(1, 9)),
                  "to": f"{rng.randrange(3)}:{rng.randrange(HOT)}" if rng.random() < 0.01 else f"{PROBER}:{rng.randrange(QUIET)}"} for _ in range(size)]
        self.settle(LOADER, "transfers", items, rng)

    def every(self, name, seconds, most, work, *args):
        """An open loop, with at most so many unanswered."""
        live, n = [], 0
        while self.working:
            time.sleep(seconds)
            live, n = [t for t in live if t.is_alive()], n + 1
            if len(live) < most and (self.probing if name == "probe" else self.busy):
                live.append(self.record.spawn(work, self.rng(name, n), *args))

    def start(self, rate):
        for p in range(3):
            for n in range(3):
                self.spawn(self.pay, p, n)
            self.spawn(self.resolve, p)
            self.spawn(self.follow, p, None)
            for g in self.of[p]:
                self.spawn(self.read, g)
                self.spawn(self.follow, p, g)
        self.spawn(self.every, "probe", 0.25, 200, self.probe)
        if rate:
            self.spawn(self.every, "load", 0.1, 60, self.batch, rate // 10)

    def finish(self):
        """Waits for the last answers, and sends old keys again to gateways that have lost their folders."""
        self.working = False
        time.sleep(0.5)
        drained = until(lambda: not self.open, 90)
        self.record.claim("B9", drained, f"{len(self.open)} requests unanswered 90 s after the last fault and the end of the load")
        for p in range(3 if drained else 0):
            rng, g = self.rng("again", p), self.of[p][0]
            g.wipe()
            g.start()
            again = [t for op, items in rng.sample(self.sent[p], min(300, len(self.sent[p]))) if op == "transfers" for t in items if "returns" not in t]
            last = self.transfer(p, rng, plain=True) | {"from": f"{p}:{QUIET}", "to": f"{p}:{QUIET + 1}", "amount": "1"}
            done = []
            self.record.spawn(lambda: done.append(self.settle(p, "transfers", again + [last], rng, g))).join(60)
            self.record.claim("P16", done and done[0], f"{g.name} answers again after losing its folder")
            if done and isinstance(done[0], list):
                at = done[0][-1].get("position", 0)
                late = lambda: [getattr(n[1], "name", "mover") for n, reached in self.reached.items() if n[0] == p and reached < at]
                self.record.claim("P8", until(lambda: not late(), 40), f"streams that never reached the end: {late()}")
        self.running = False
        for t in self.threads:
            t.join(15)
