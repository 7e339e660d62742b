"""Judges a record against the promises. Only the order of entries is taken from the audit; all else is worked out again."""
import bisect
import calendar
import csv
import functools
import json
import os
import re
import time
import uuid
from collections import Counter, defaultdict
from itertools import takewhile
from urllib.parse import parse_qsl, urlsplit

from net import quorum, tolerated

IDS = [f"{letter}{n}" for letter, count in (("B", 15), ("G", 19), ("P", 33), ("A", 6), ("O", 10), ("I", 14), ("C", 7), ("N", 6), ("K", 7), ("U", 7), ("E", 4), ("T", 4), ("R", 6))
       for n in range(1, count + 1)]
STALE, SILENT, SKEW, HEALED = 10, 20, 2, 60  # seconds: an old balance, a silent stream, the log's clock, a commit after healing
NOTICE = 2_400_000_000  # nanoseconds: the least time from a draw to its epoch
TREASURY = "65535:0"
MOVED = ("posted", "held", "released", "lapsed")
PAYMENTS = ("transfer", "issue", "redeem", "accept", "refuse", "lapse")


@functools.lru_cache(1 << 16)
def nanos(text):
    if not text:
        return 0
    whole, _, part = text.rstrip("Z").partition(".")
    return calendar.timegm(time.strptime(whole, "%Y-%m-%dT%H:%M:%S")) * 10 ** 9 + int(part.ljust(9, "0"))


def number(key):
    return uuid.UUID(key).int if "-" in key else int(key or 0)


def owner(account):
    return int(account.split(":")[0]) if account else None


def signers(certificate, fleet):
    bits = int.from_bytes(bytes.fromhex(certificate["signers"]), "little")
    return {v for place, v in enumerate(fleet) if bits >> place & 1}


def tag(name, xml):
    found = re.search(f"<{name}(?: [^>]*)?>([^<]*)<", str(xml))
    return found and found[1]


def cents(text):
    return int(text.replace(".", ""))


def contents(kind, x):
    """What a key names, from a request, a lookup, a receipt or a row of the log."""
    if kind == "transfer":
        return (kind, x["from"], x["to"], x["amount"], nanos(x.get("deadline")), nanos(x.get("hold_until")), bool(x.get("linked")),
                int(x.get("returns") or 0), x.get("reference", ""), x.get("memo", ""))
    if kind in ("issue", "redeem"):
        return kind, x.get("to", TREASURY), x["amount"]
    if kind in ("accept", "refuse"):
        return kind, int(x["hold"])
    if kind in ("embargo", "lift"):
        return kind, x.get("account") or x["to"]
    if kind == "permit":
        return kind, x["from"], x["to"], x["amount"]
    return (kind, x.get("account") or x["from"]) if kind in ("freeze", "unfreeze", "close", "reopen") else (kind,)


def asked(op, x):
    kind = {"transfers": "transfer", "resolutions": x.get("action"), "freezes": "freeze" if x.get("frozen") else "unfreeze", "accounts": "open",
            "issues": "issue", "redemptions": "redeem", "permits": "permit", "closures": "reopen" if x.get("reopen") else "close",
            "embargoes": "embargo" if x.get("frozen") else "lift"}[op]
    return contents(kind, x)


class Judge:
    def __init__(self, record, log, exports):
        self.lines = defaultdict(list)
        for n, line in enumerate(record, 1):
            line["line"] = n
            self.lines[line["k"]].append(line)
        self.start, self.log, self.exports = self.lines["start"][0], log, exports
        self.tried, self.broken, self.count, self.notes = Counter(), defaultdict(list), Counter(), []
        self.calls = self.lines["call"]
        self.horizons = self.start["horizons"]

    def check(self, promises, ok, why, line=None):
        for promise in promises.split():
            self.tried[promise] += 1
            if not ok:
                self.count[promise] += 1
                if len(self.broken[promise]) < 4:
                    where = f"line {line['line']}, at {line['t'] - self.start['t']:.1f} s, {line.get('gw', '')}: " if line else ""
                    self.broken[promise].append(where + (why() if callable(why) else why)[:600])
        return ok

    # The ledger, by the rules of docs/reference/formats.md.

    def replay(self):
        s, log = self.start, self.log
        self.state, self.history, self.holds = {}, defaultdict(list), {}
        self.accounts = Counter({p: s["accounts"] for p in range(s["processors"])} | {65535: 1})
        self.by_key, self.events, self.opened = {}, defaultdict(list), {}
        self.suspended, self.embargoed, self.frozen, self.returned = set(), set(), set(), Counter()
        self.controls = defaultdict(dict)  # by processor and position: what an event that moves no money must have
        self.closed, self.permits, self.largest = set(), {}, {}  # only a processor's own permits are sent
        self.daily, self.outflow = {}, Counter()  # limits by processor; sums by processor and day
        self.returns, self.issued = defaultdict(list), 0
        self.decrees = {x["position"]: x for x in self.lines["decree"]}  # what each amendment was proposed to do
        self.lives, self.moves = {}, defaultdict(list)  # each hold's end; each processor's sums
        for n, e in enumerate(log):
            e["position"], e["processor"], e["ns"] = int(e["position"]), int(e["processor"]), nanos(e["time"])
            self.check("G17", e["position"] == n + 1, f"position {n + 1} is missing")
            self.check("G6", n == 0 or log[n - 1]["ns"] <= e["ns"], f"time goes back at {n + 1}")
            if e["kind"] not in ("generation", "lapse"):
                first = self.by_key.setdefault((e["processor"], number(e["key"])), e)
                self.check("B5", first is e, lambda: f"key {e['key']} is at {first['position']} and at {e['position']}")
        n = 0
        while n < len(log):
            if n and log[n]["ns"] != log[n - 1]["ns"] and self.holds:  # a block has ended
                late = [h for h, hold in self.holds.items() if nanos(hold["hold_until"]) <= log[n - 1]["ns"]]
                full = n >= 4096 and log[n - 4096]["kind"] == "lapse" and log[n - 4096]["ns"] == log[n - 1]["ns"]  # a block lapses 4,096 at most
                self.check("P20", not late or full, f"holds {late[:3]} outlived their time")
            end = n
            while log[end]["linked"] and end + 1 < len(log):
                end += 1
            self.chain(log[n:end + 1]) if end > n else self.execute(log[n])
            n = end + 1

    def of(self, account):
        return self.state.get(account) or self.opening(account)

    def opening(self, account):
        p, index = map(int, account.split(":"))
        return self.start["opening"] if p < self.start["processors"] and index < self.start["accounts"] else 0, 0, False

    def move(self, e, account, balance=0, held=0, frozen=None):
        b, h, f = self.of(account)
        self.state[account] = b + balance, h + held, f if frozen is None else frozen
        self.history[account].append((e["position"], self.state[account], balance))
        sums = self.moves[owner(account)]
        _, total, set_aside = sums[-1] if sums else (0, 0, 0)
        sums.append((e["position"], total + balance, set_aside + held))
        self.check("B4", b + balance >= 0 and h + held >= 0, f"{account} is negative at {e['position']}")

    def state_at(self, account, position):
        past = self.history.get(account, [])
        n = bisect.bisect_right(past, position, key=lambda x: x[0])
        return past[n - 1][1] if n else self.opening(account)

    def counted(self, e):
        """The processor and day to whose outflow a transfer counts, if any."""
        if self.daily.get(e["processor"]) and owner(e["to"]) != e["processor"]:
            return e["processor"], e["ns"] // (86400 * 10 ** 9)

    def allowed(self, e, spent=Counter()):
        """The outcomes that a transfer may have. The documents do not rank all the reasons for a rejection."""
        exists = lambda a: int(a.split(":")[1]) < self.accounts[owner(a)]
        if 0 < nanos(e["deadline"]) < e["ns"]:
            return {"expired"}
        balance, _, frozen = self.of(e["from"])
        day = self.counted(e)
        reasons = {"over_daily_limit": day and self.outflow[day] + spent[day] + int(e["amount"]) > self.daily[e["processor"]],
                   "expired": 0 < nanos(e["hold_until"]) <= e["ns"], "unknown_account": not (exists(e["from"]) and exists(e["to"])),
                   "account_closed": bool(self.closed & {e["from"], e["to"]}), "over_payment_limit": 0 < self.largest.get(e["processor"], 0) < int(e["amount"]),
                   "account_frozen": frozen and (e["from"] in self.embargoed or self.permits.get(e["from"]) != (e["to"], e["amount"])),
                   "insufficient_funds": balance - spent[e["from"]] < int(e["amount"]), "same_account": e["from"] == e["to"],
                   "suspended": bool(self.suspended & {owner(e["from"]), owner(e["to"])})}
        quota = {"over_quota"} if e["hold_until"] and e["processor"] == 3 else set()
        return {r for r in reasons if reasons[r]} or {"held" if e["hold_until"] else "posted"} | quota

    def chain(self, chain):
        outcomes = [e["outcome"] for e in chain]
        say = f"the chain at {chain[0]['position']} has {outcomes}"
        while any(e["kind"] == "claim" for e in chain[:-1]):
            claim = next(e for e in chain if e["kind"] == "claim")  # it takes a key, and shares the fate of its chain
            chain = [e for e in chain if e is not claim]
            self.check("G10", claim["processor"] == chain[-1]["processor"] and claim["outcome"] == ("posted" if chain[-1]["outcome"] in MOVED else "linked_failed"), say)
        outcomes = [e["outcome"] for e in chain]
        if not self.check("G10", all(e["kind"] == "transfer" and e["processor"] == chain[0]["processor"] for e in chain), say):
            return
        if len(chain) == 1 or all(o in MOVED for o in outcomes):
            return [self.execute(e) for e in chain]
        spent = Counter()
        for e in chain:
            may = self.allowed(e, spent)
            if not may & set(MOVED):
                return self.check("G10", e["outcome"] in may and outcomes.count("linked_failed") == len(chain) - 1, say)
            spent[e["from"]] += int(e["amount"])
            spent[self.counted(e)] += int(e["amount"])
            spent[e["to"]] -= 0 if e["hold_until"] else int(e["amount"])
        self.check("G10", False, say + ", though nothing was wrong with it")

    def execute(self, e):
        kind, outcome, amount = e["kind"], e["outcome"], int(e["amount"] or 0)
        say = lambda: f"position {e['position']} is {outcome}: {e}"
        if kind == "transfer":
            may = self.allowed(e)
            self.check("B4" + " G8" * bool(e["deadline"]) + " P21" * ("account_frozen" in may | {outcome})
                       + " C1" * ("suspended" in may | {outcome}) + " C2" * (e["from"] in self.embargoed) + " C7" * bool(self.counted(e))
                       + " C6" * bool({"account_closed", "over_payment_limit"} & (may | {outcome}) or e["from"] in self.permits), outcome in may, say)
            if e["returns"] and outcome in MOVED:
                paid = self.entry(int(e["returns"]))
                self.returned[e["returns"]] += amount
                self.returns[int(e["returns"])].append(e)
                self.check("P23 P25 I5", paid and paid["outcome"] == "posted" == outcome and not paid["returns"] and (paid["from"], paid["to"]) == (e["to"], e["from"])
                           and self.returned[e["returns"]] <= int(paid["amount"]), lambda: f"{self.returned[e['returns']]} in all was returned by {e} of {paid}")
            if outcome in MOVED:
                self.permits.pop(e["from"], None)
                self.outflow[self.counted(e)] += amount
            if outcome == "posted":
                self.move(e, e["from"], -amount)
                self.move(e, e["to"], amount)
            elif outcome == "held":
                self.move(e, e["from"], -amount, amount)
                self.holds[e["position"]] = e
                self.lives[e["position"]] = None
        elif kind in ("issue", "redeem"):
            exists = int(e["to"].split(":")[1]) < self.accounts[owner(e["to"])]
            want = "unknown_account" if not exists else "insufficient_funds" if kind == "redeem" and self.of(TREASURY)[0] < amount else "posted"
            self.check("B4 G11", e["processor"] == 65535 and outcome == want, say)
            if outcome == "posted":
                self.issued += amount if kind == "issue" else -amount
                self.move(e, e["to"], amount if kind == "issue" else -amount)
        elif kind in ("accept", "refuse", "lapse"):
            hold = self.holds.get(int(e["hold"]))
            due = hold and nanos(hold["hold_until"]) <= e["ns"]
            may = due if kind == "lapse" else hold and not due and owner(hold["to"]) == e["processor"]
            if may and kind == "accept" and e["processor"] in self.suspended:
                return self.check("C1", outcome == "suspended", say)
            self.check("G9 P20", outcome == ({"accept": "posted", "refuse": "released", "lapse": "lapsed"}[kind] if may else "unknown_hold"), say)
            if hold and outcome in MOVED:
                amount = int(self.holds.pop(hold["position"])["amount"])
                self.lives[hold["position"]] = e
                self.move(e, hold["from"], 0 if kind == "accept" else amount, -amount)
                if kind == "accept":
                    self.move(e, hold["to"], amount)
        elif kind in ("close", "reopen", "permit"):
            self.control(e)
        elif kind in ("freeze", "unfreeze") and outcome == "posted":
            self.permits.pop(e["from"], None)
            (self.frozen.add if kind == "freeze" else self.frozen.discard)(e["from"])
            self.move(e, e["from"], frozen=e["from"] in self.frozen | self.embargoed)
        elif kind in ("embargo", "lift") and outcome == "posted":
            self.check("C2", e["processor"] == 65535, say)
            (self.embargoed.add if kind == "embargo" else self.embargoed.discard)(e["to"])
            self.move(e, e["to"], frozen=e["to"] in self.frozen | self.embargoed)
            for p in {owner(e["to"]), 65535}:
                self.controls[p][e["position"]] = {"kind": kind, "to": e["to"]}
        elif kind == "amend" and outcome == "posted" and (decree := self.decrees.get(e["position"])):
            before, self.suspended = self.suspended, self.suspended - set(decree["reinstate"]) | set(decree["suspend"])
            self.largest |= dict(decree.get("largest", []))
            self.daily |= dict(decree.get("daily", []))
            for p in before ^ self.suspended:
                self.controls[p][e["position"]] = {"kind": kind, "to": f"{p}:0", "suspended": p in self.suspended}
        elif kind == "open" and outcome == "posted":
            self.opened[e["position"]] = f"{e['processor']}:{self.accounts[e['processor']]}"
            self.accounts[e["processor"]] += 1
        if kind in PAYMENTS and outcome in MOVED:
            for p in {owner(e["from"]), owner(e["to"])}:
                self.events[p].append(e["position"])

    def control(self, e: dict) -> None:
        """A closure, a reopening or a permit. Each is an event of its processor."""
        kind, account = e["kind"], e["from"]
        if kind == "permit":
            want = "posted" if account in self.frozen else "unauthorized"
        elif kind == "reopen":
            want = "posted" if account in self.closed else "invalid"
        else:
            busy = any(self.of(account)[:2]) or any(hold["to"] == account for hold in self.holds.values())
            want = "account_closed" if account in self.closed else "not_empty" if busy else "closed"
        if not self.check("C6", e["outcome"] == want, f"position {e['position']} should be {want}: {e}") or want not in ("posted", "closed"):
            return
        self.controls[e["processor"]][e["position"]] = {"kind": kind, "from": account, "to": e["to"] or account}
        if kind == "permit":
            self.permits[account] = e["to"], e["amount"]
        else:
            self.closed ^= {account}

    def audits(self):
        good = [a for a in self.lines["audit"] if a["result"]]
        for a in self.lines["audit"]:
            self.check("A1", a["result"], f"the audit of validator {a['validator']} failed: {a['error'].strip()[-250:]}")
        for a in good[1:]:
            self.check("B3", all(a["result"][k] == good[0]["result"][k] for k in ("raw", "log_hash", "position")), f"validator {a['validator']} has another log")
        if self.log is None:
            return
        rows = [[str(e["position"]), e["key"], e["from"], e["to"], e["amount"], e["outcome"]] for e in self.log if e["kind"] == "transfer"]
        self.check("A4", rows == self.exports["history"], "the history differs from the entries")
        for account, balance in self.exports["balances"]:
            self.check("B4 A4", int(balance) == self.of(account)[0], f"the audit gives {account} {balance}, and replay {self.of(account)[0]}")
        net = Counter()
        for e in self.log:
            if e["kind"] in ("transfer", "accept") and e["outcome"] == "posted":
                net.update({owner(e["to"]): int(e["amount"])})
                net.subtract({owner(e["from"]): int(e["amount"])})
        result = good[0]["result"]
        self.check("A4", all(int(p["net"]) == net[p["processor"]] for p in result["net"]["processors"]), "the net positions differ from replay")
        total = sum(int(b) for _, b in self.exports["balances"]) + int(result["held"])
        self.check("G11", total == self.start["opening"] * self.start["accounts"] * self.start["processors"] + self.issued, f"the money adds up to {total}")

    # What had been seen, and when.

    @staticmethod
    def position_in(c):
        a = c["answer"]
        if c["status"] != 200 or not isinstance(a, dict):
            return 0
        return max(r.get("position", 0) for r in a.get("results") or a.get("lines") or [a])

    def timelines(self):
        seen = [(c["t"], self.position_in(c), c["gw"], c["line"]) for c in self.calls]
        seen += [(t, e["position"], s["gw"], s["line"]) for s in self.lines["stream"] for t, e in s["events"]]
        self.seen = defaultdict(lambda: [(0, 0, 0)])
        for t, position, gateway, line in sorted(seen):
            for who in (None, gateway):
                if position > self.seen[who][-1][1]:
                    self.seen[who].append((t, position, line))

    def known(self, t, gateway=None):
        """The highest position that any client, or any of this gateway's, had been given before t."""
        return self.seen[gateway][bisect.bisect_left(self.seen[gateway], (t,)) - 1]

    def first_seen(self, position):
        n = bisect.bisect_left(self.seen[None], position, key=lambda x: x[1])
        return self.seen[None][n][0] if n < len(self.seen[None]) else float("inf")

    def paused(self, gateway, t0, t1):
        return any(p["who"] == gateway and p["t0"] < t1 and t0 < p["t"] for p in self.lines["paused"])

    def moving(self, t0, t1):
        """The seconds between two times in which the fleet had a quorum."""
        return t1 - t0 - sum(max(0, min(t1, q["t"]) - max(t0, q["t0"])) for q in self.lines["no-quorum"])

    def too_old(self, c, seconds):
        horizon = self.horizons.get(c["gw"])
        return bool(horizon) and seconds < c["t"] - horizon + SKEW

    # Answers.

    def every_call(self):
        for c in self.calls:
            if c["status"] >= 400:
                self.check("P29", isinstance(c["answer"], dict) and c["answer"].get("code"), f"{c['status']} without a code", c)
                self.check("P29", c["status"] != 500, f"{c['path']} gave {c['answer']}", c)
            if c["status"] in (429, 503):
                self.check("P2", c["retry_after"], f"{c['status']} without Retry-After", c)
            if c["wait"] and not self.paused(c["gw"], c["t0"], c["t"]):
                took = c.get("took", c["t"] - c["t0"])
                self.check("P3", took < c["wait"] + 6, f"{c['path']} took {took:.1f} s with a wait of {c['wait']} s", c)
            for dark in self.lines["dark"]:
                if c["op"] == "ready" and c["gw"] in dark["gateways"] and dark["t0"] + 12 < c["t0"] and c["t"] < dark["t"]:
                    self.check("P15", c["status"] != 200, f"ready after {c['t0'] - dark['t0']:.0f} s without a block", c)

    def same(self, e, answer):
        return e and (e["position"], e["outcome"], e["ns"]) == (answer.get("position"), answer.get("outcome"), nanos(answer.get("time")))

    def submissions(self):
        first_sent, offered, refused, answered = {}, set(), {}, {}
        given, told, self.profiles = {}, {}, {}
        cuts = [f["t0"] for f in self.lines["fault"] if "B2" in f["ids"]]
        for c in sorted((c for c in self.calls if c["items"]), key=lambda c: c["t0"]):
            items, p = c["items"], c["p"]
            names = [((p, number(x["key"])), asked(c["op"], x)) for x in items]
            results = c["answer"]["results"] if c["status"] == 200 else [None] * len(items)
            if c["status"] == 200 and not self.check("P3", [number(r["key"]) for r in results] == [k[1] for k, _ in names], "results out of order", c):
                continue
            if c["status"] == 410:  # a key within the horizon gets the same answers as without one, and a logged key its first
                young = [key for key, _ in names if not self.too_old(c, (key[1] >> 80) / 1000)]
                self.check("P18", not young, lambda: f"410 for {items}, whose key is within the horizon", c)
                if self.log is not None:
                    logged = [e["position"] for e in (self.by_key.get(key) for key, _ in names) if e and e["position"] <= self.known(c["t0"])[1]]
                    self.check("G1", not logged, lambda: f"410 for a request whose keys were logged at {logged}: {items}", c)
            if c["status"] in (400, 403, 404, 409, 422) and c["answer"].get("code") not in ("undated_key", "future_key"):  # those speak of the gateway
                done = [k in answered and given[k] == w and told[k] < c["t0"] for k, w in names]
                self.check("G1", not all(done), lambda: f"{c['answer']} for a request that had been committed: {items}", c)
                if c["answer"].get("code") == "not_returnable" and len(items) == 1 and self.log is not None:
                    self.check("P23", not self.returnable(c, items[0]), lambda: f"{items[0]} was refused, though it fits its payment and enough was left", c)
            begin = 0
            for n, ((key, want), r) in enumerate(zip(names, results)):
                begin = begin if n and items[n - 1].get("linked") else n
                end = next(m for m in range(n, len(items)) if not items[m].get("linked"))
                first = first_sent.setdefault(key, c["t0"])
                status = r["status"] if r else "refused" if 400 <= c["status"] < 500 or c["status"] == 503 else "pending"
                if status in ("pending", "committed"):
                    offered.add((key, want))
                else:
                    refused[key, want] = c, status
                if status == "committed":
                    before = answered.setdefault(key, r)
                    given[key], told[key] = want, min(c["t"], told.get(key, c["t"]))
                    if "account" in r:
                        self.check("P1 P27", self.profiles.setdefault(r["account"], items[n].get("profile", "")) == items[n].get("profile", ""), f"{r} for two profiles", c)
                    if before is not r:
                        self.check("G1 B5", before["position"] == r["position"], f"key {r['key']} was committed at {before['position']} and at {r['position']}", c)
                    for q in self.lines["no-quorum"]:
                        if q["t0"] < first < q["t"]:
                            self.check("G18 B8", c["t"] > q["t"], f"{r} was committed without a quorum", c)
                elif status == "forgotten":
                    age = c["t"] - min(k[1] >> 80 for k, _ in names[begin:end + 1]) / 1000
                    back = any("returns" in x for x in items[begin:end + 1])
                    self.check("G1 P18", self.too_old(c, c["t"] - age), lambda: f"{r} is {age:.1f} s old, within the horizon of {self.horizons.get(c['gw'])} s"
                               + ", and is a return" * back + (f", and was committed at {answered[key]['position']}" if key in answered else ""), c)
                if self.log is None:
                    continue
                e = self.by_key.get(key)
                if status == "committed":
                    self.check("B1" + " B2" * any(c["t"] < t for t in cuts), self.same(e, r), lambda: f"{r}, but the log has {e}", c)
                    self.check("P1", not e or contents(e["kind"], e) == want, lambda: f"{items[n]} is committed, but the log has {e}", c)
                    self.check("G6", first - SKEW < nanos(r["time"]) / 1e9 < c["t"] + SKEW, lambda: f"{r} has a time from outside its life", c)
                    if "account" in r:
                        self.check("P27", r["account"] == self.opened.get(r["position"]), f"{r} is not the next account", c)
                elif status == "conflict":
                    chain = [(self.by_key.get(k), w) for k, w in names[begin:end + 1]]
                    there = [x for x, _ in chain if x]
                    whole = len(there) == len(chain) and all(contents(x["kind"], x) == w for x, w in chain)
                    whole = whole and there == [x for x in self.log[there[0]["position"] - 1:there[-1]["position"]] if x["kind"] != "claim"]
                    whole = whole and not self.joined(there[0])
                    if whole and c["op"] == "accounts":  # the export has no profiles, so the one that got `committed` stands for the log's
                        whole = not any(x["key"] == items[n]["key"] and x != items[n] for o in self.calls if o["op"] == "accounts" and o["p"] == p for x in o["items"])
                    back = sum((Counter({x["returns"]: int(x["amount"])}) for x in items[begin:end + 1] if "returns" in x), Counter())
                    if not there and back:  # the claim in a return's chain is taken, by a logged return that leaves too little
                        taken = any(0 < self.returned_by(at, c["t"]) > int(self.entry(at)["amount"]) - back[at] for at in back)
                        self.check("P1", taken, f"{items[n]} got conflict, but no logged return made it too much", c)
                        continue
                    self.check("P1" + " P22" * (end > begin), there and not whole,
                               lambda: f"key {r['key']} got conflict, but " + (f"exactly this is logged at {e['position']}, {e['outcome']}" if whole else "it is not in the log"), c)
        if self.log is None:
            return
        for (key, want), (c, status) in refused.items():
            if (key, want) not in offered:
                e = self.by_key.get(key)
                self.check({"refused": "P2", "conflict": "P1", "forgotten": "P18"}[status], not e or contents(e["kind"], e) != want, lambda: f"{status}, but logged: {e}", c)
        self.senders(offered | set(refused))

    def messages(self):
        """What ISO 20022 messages asked for. Each name of a transaction is good for one entry."""
        payments, returns, answers = defaultdict(dict), defaultdict(set), set()
        for x in self.lines["sent"]:
            for n, text in enumerate(re.findall("<CdtTrfTxInf>.*?</CdtTrfTxInf>", x["body"])):
                accounts, uetr, txid = re.findall("<Othr><Id>([^<]*)", text), tag("UETR", text), tag("TxId", text)
                terms = x["p"], *accounts, cents(tag("IntrBkSttlmAmt", text)), tag("EndToEndId", text)
                if 'Ccy="EUR"' in text:
                    payments[terms][number(uetr) if uetr else txid or (tag("MsgId", x["body"]), n)] = bool(uetr and txid)
            for text in re.findall("<TxInf>.*?</TxInf>", x["body"]):
                if 'Ccy="EUR"' in text:
                    returns[x["p"], cents(tag("RtrdIntrBkSttlmAmt", text)), tag("OrgnlEndToEndId", text)].add(tag("RtrId", text))
            answers |= {(x["p"], "refuse" if status == "RJCT" else "accept") for status in re.findall("<TxSts>(AC..|RJCT)", x["body"])}
        return payments, returns, answers

    def identifiers(self) -> dict[int, dict[object, int]]:
        """The identifier of every payment and return that a processor sent, sound or not, with the most claims that it takes."""
        found: dict[int, dict[object, int]] = defaultdict(dict)
        for x in self.lines["sent"]:
            for n, text in enumerate(re.findall("<CdtTrfTxInf>.*?</CdtTrfTxInf>|<TxInf>.*?</TxInf>", x["body"])):
                uetr, name = tag("UETR", text), tag("TxId", text) or tag("RtrId", text)
                found[x["p"]][number(uetr) if uetr else name or (tag("MsgId", x["body"]), n)] = 2 * bool(name) if uetr else 1
        return found

    def senders(self, sent):
        """B8: every entry with a key was asked for, by its own processor. Where the gateway makes the key, one request gives one entry."""
        payments, returns, answers = self.messages()
        rejectable = self.identifiers()
        answered = {(x["reference"], x["action"]) for x in self.lines["iso-answer"]}
        rotations = {(x["p"], number(json.loads(x["body"])["key"])) for x in self.lines["sent"] if x["path"] == "/v1/rotations"}
        revocations = {"revokes " + x["id"] for x in self.lines["revocation"]}
        proofs = Counter((c["p"], c["path"].split("/")[3]) for c in self.calls if c["path"].endswith("/proof"))
        keys, amendments, claims, due = {key for key, _ in sent}, Counter(x.get("entry", "amend") for x in self.lines["amendment"]), [], 0
        marked: set[tuple[str, ...]] = set()
        senders = {x["p"] for x in self.lines["sent"] if x["path"].startswith("/v1/iso20022/messages")}
        senders |= {c["p"] for c in self.calls if c["op"] == "transfers" and any(t.get("memo") and not t.get("raw_memo") for t in c.get("items") or [])}
        deposits: Counter[tuple[int, bool]] = Counter()
        rekeyed, amended = 0, False

        def takes_mark(e: dict[str, str]) -> bool:
            """Of a processor's messages that look alike in the log, the first under each memo key takes one more claim."""
            terms = tuple(e[name] for name in ("from", "to", "amount", "reference", "returns"))
            first = terms not in marked
            marked.add(terms)
            return first
        for e in self.log:
            kind, p, key = e["kind"], e["processor"], number(e["key"])
            if kind in ("generation", "lapse") or kind == "attest" and not e["linked"] and e["reference"] in revocations:
                continue
            if kind == "claim":
                claims.append(e)
                ok = e["linked"] and (p, key) not in keys
            elif ((p, key), contents(kind, e)) in sent:
                ok = True
            elif kind == "transfer" and re.fullmatch("RJCT [A-Z0-9]{4}", e["reference"]):
                name = key if key in rejectable[p] else next((x for x in rejectable[p] if not isinstance(x, int)), None)
                ok = name is not None and (e["amount"], e["outcome"], e["from"]) == ("0", "expired", e["to"])
                due += rejectable[p].pop(name, 0)
            elif kind == "transfer" and e["from"] == TREASURY and e["reference"].startswith("taggers for "):  # after a key is replaced
                ok = amended and e["amount"] == "0" and e["to"].endswith(":0")
            elif kind == "attest" and e["reference"]:  # a tagger's deposit and its sign, once for each pair of memo keys
                sign = e["reference"] == "a tagger is deposited"
                deposits[p, sign] += 1
                ok = p in senders and deposits[p, sign] <= (1 + rekeyed) ** 2 and (sign or len(e["reference"]) == 64)
            elif kind == "transfer" and e["returns"]:
                names = returns[p, int(e["amount"]), (self.entry(int(e["returns"])) or e)["reference"] or self.held_as(int(e["returns"]))]
                ok = names and names.pop()
                due += takes_mark(e)
            elif kind == "transfer":
                names = payments[p, e["from"], e["to"], int(e["amount"]), e["reference"]]
                name = key if key in names else next((x for x in names if not isinstance(x, int)), None)
                ok = name is not None and (e["hold_until"] or e["outcome"] == "expired")
                due += bool(name != key or names[name]) and takes_mark(e)  # unless its UETR is its only identifier
                due += names.pop(name, 0)  # a TxId beside a UETR takes a claim
            elif kind in ("accept", "refuse"):
                ok = (p, kind) in answers and ((self.entry(int(e["hold"])) or e)["reference"], kind) in answered
            elif kind == "attest":
                proofs[p, e["from"]] -= 1
                ok = proofs[p, e["from"]] >= 0
            elif kind in ("amend", "upgrade"):
                amendments[kind] -= 1
                ok = amendments[kind] >= 0
            else:
                ok = kind == "rotate" and (p, key) in rotations
            self.check("B8", ok, lambda: f"nobody sent {e}")
            due += bool(e["returns"])
            if kind in ("rotate", "amend", "upgrade"):
                marked.clear()
                rekeyed, amended = rekeyed + 1, amended or kind == "amend"
            if not e["linked"]:
                if claims:
                    self.check("B8", len(claims) <= due, lambda: f"nobody sent {claims[0]}: its chain has {len(claims)} claims, and needs {due}")
                claims, due = [], 0

    def held_as(self, position):
        """The reference of the hold that was accepted at a position."""
        e = self.entry(position)
        return e and e["hold"] and self.entry(int(e["hold"]))["reference"]

    def rotations(self):
        """N3: when a rotation is answered as posted, the generation from before it has ended."""
        for c in self.calls:
            if c["path"] == "/v1/rotations" and c["status"] == 200 and "posted" in str(c["answer"]):
                at = self.position_in(c)
                self.check("B1", (self.entry(at) or {}).get("kind") == "rotate" and self.log[at - 1]["outcome"] == "posted", f"{c['answer']} is not in the log", c)
                then = next((e for e in self.log[at:] if e["kind"] == "generation" and e["processor"] == c["p"]), None)
                self.check("N3", then and then["ns"] / 1e9 < c["t"], lambda: f"the rotation at {at} was answered before the next generation, {then}", c)

    def returnable(self, c, x):
        """Whether a return fits a payment that its processor had seen, beside all that had been returned when it was answered."""
        paid = self.entry(x["returns"])
        return (paid and paid["position"] <= self.known(c["t0"])[1] and paid["kind"] in ("transfer", "accept") and paid["outcome"] == "posted" and not paid["returns"]
                and (paid["from"], paid["to"]) == (x["to"], x["from"]) and not x.get("hold_until")
                and self.returned_by(paid["position"], c["t"] + SKEW) + int(x["amount"]) <= int(paid["amount"]))

    def profile(self, c, query):
        if c["status"] == 200 and (want := self.profiles.get(c["answer"]["account"])) is not None:
            self.check("P27", c["answer"].get("profile", "") == want, f"{c['answer']}, but it was opened with {want}", c)

    def returned_by(self, position, t):
        return sum(int(e["amount"]) for e in self.returns[position] if e["ns"] / 1e9 < t)

    def joined(self, e):
        """Whether a transfer is linked to this entry from before. Claims are the gateway's own."""
        n = e["position"] - 2
        while self.log[n]["kind"] == "claim":
            n -= 1
        return bool(self.log[n]["linked"])

    def entry(self, position):
        return self.log[position - 1] if 0 < position <= len(self.log) else None

    def shows(self, x):
        """Whether an event or a line of a statement is true to the log."""
        e = self.entry(x["position"])
        return (self.same(e, x) and all(x[k] == e[k] for k in ("kind", "from", "to", "amount")) and number(x["key"]) == number(e["key"])
                and x.get("hold", 0) == int(e["hold"] or 0) and x.get("returns", 0) == int(e["returns"] or 0))

    def reference(self, x, line):
        e = self.entry(x["position"])
        want = e and (e["reference"] or e["hold"] and self.entry(int(e["hold"]))["reference"])  # the end of a hold has the hold's
        if want:
            self.check("P26", x.get("reference") == want, f"{x} lacks the reference {want}", line)

    def not_back(self, c, query, position):
        _, given, line = self.known(c["t0"], c["gw"])
        self.check("B7 P5", position >= given, f"{c['path']} is at {position}, after line {line} gave {given}", c)
        if "min_position" in query:
            self.check("B7 G2", position >= int(query["min_position"]), f"{c['path']} is at {position}", c)

    def balance(self, c, query):
        a = c["answer"]
        for b in a.get("balances", [a]):
            want = self.state_at(b["account"], b["position"])
            self.check("B6" + " G9" * bool(want[1]), b["position"] <= len(self.log) and (int(b["balance"]), int(b["held"]), b["frozen"]) == want, f"{b}, but replay gives {want}", c)
            if b is not a:
                self.check("P6", b["position"] == a["position"], "several positions", c)
        self.not_back(c, query, a["position"])
        age = self.moving(min(self.first_seen(a["position"] + 1), c["t0"]), c["t0"])
        self.check("G5", age <= STALE + SKEW, f"200 with a balance at {a['position']}, which had been out of date for {age:.0f} s", c)

    def unopened(self, c):
        """An account that this gateway has told of, or that genesis has, is never called unknown."""
        if c["status"] in (400, 404) and c["path"].startswith("/v1/accounts/") and c["answer"].get("code") == "unknown_account":
            account = c["path"].split("/")[3].split("?")[0]
            at = 0 if int(account.split(":")[1]) < self.start["accounts"] else next((n for n, a in self.opened.items() if a == account), float("inf"))
            self.check("P16 P27", at > self.known(c["t0"], c["gw"])[1], f"{c['path']} gave {c['answer']}", c)

    def totals(self, c, query):
        if c["status"] == 200:
            a, sums = c["answer"], self.moves[c["p"]]
            n = bisect.bisect_right(sums, a["position"], key=lambda x: x[0])
            _, total, held = sums[n - 1] if n else (0, 0, 0)
            want = total + self.start["opening"] * self.start["accounts"], held
            self.check("C4", (int(a["total"]), int(a["held"])) == want, f"{a}, but replay gives {want}", c)
            self.not_back(c, query, a["position"])

    def open_holds(self, c, query):
        if c["status"] == 200:
            a = c["answer"]
            want = [h for h, end in self.lives.items() if h <= a["position"] and (not end or end["position"] > a["position"])
                    and c["p"] in (owner(self.entry(h)["from"]), owner(self.entry(h)["to"]))]
            got = [h["position"] for h in a["holds"]]
            true = all(h[k] == self.entry(h["position"])[k] for h in a["holds"] for k in ("from", "to", "amount"))
            self.check("C4", true and got == (want[:len(got)] if a["more"] else want), lambda: f"the open holds at {a['position']} differ at {sorted(set(got) ^ set(want))[:4]}", c)
            self.not_back(c, query, a["position"])

    def status_of(self, e):
        """The final status and reason of a logged instant payment."""
        return {"posted": ("ACSC", None), "released": ("RJCT", "AC04"), "lapsed": ("RJCT", "AB05"), "expired": ("RJCT", "TM01"), "insufficient_funds": ("RJCT", "AM04"),
                "account_frozen": ("RJCT", "AC06"), "suspended": ("RJCT", "AG01")}.get((self.lives.get(e["position"]) or e)["outcome"])

    def instant_payments(self):
        """Every final status of a random ISO 20022 payment is the fate of the one hold that has its EndToEndId."""
        logged = defaultdict(list)
        for e in self.log:
            if e["kind"] == "transfer" and e["reference"].startswith("iso-r") and not e["returns"]:
                logged[e["reference"]].append(e)
        for x in self.lines["iso-status"]:
            entries = logged[x["reference"]]
            self.check("P24 I1 B5", len(entries) <= 1, lambda: f"one payment is logged as {entries}", x)
            e = entries[0] if entries else None
            want = self.status_of(e) if e else None
            self.check("P24 I1" if x["side"] == "payer" else "I2", (x["status"], x["reason"]) == want, lambda: f"the {x['side']} was told {x['status']} {x['reason']} of {x['reference']}, and not {want}", x)
            if e and x["side"] == "payer":
                self.check("P24 I1", [e["from"], e["to"], e["amount"]] == x["terms"], lambda: f"{x['terms']} was logged as {e}", x)
        for x in self.lines["iso-delivery"]:
            events = self.events[x["p"]]
            due = next((e for e in map(self.entry, events[bisect.bisect_right(events, x["after"]):]) if e["kind"] == "transfer" and owner(e["to"]) == x["p"]), None)
            self.check("I3", due and [due["position"], int(due["amount"]), due["to"] if not due["returns"] else None] == [x["position"], x["amount"], x["to"]],
                       lambda: f"after {x['after']} came {x}, and not {due}", x)
            if due and due["reference"].startswith("iso-r"):
                self.check("I3 I8", x["reference"] == due["reference"] and x["name"] == "Secret " + due["reference"] and b"Secret".hex() not in due["memo"], f"{x} lacks its details", x)

    def verdicts(self):
        """Sound, rival and faulty copies have raced under one identifier. The log has one of them or a rejection, and every answer follows from that."""
        logged, told = defaultdict(list), defaultdict(list)
        for e in self.log:
            if e["kind"] == "transfer" and e["reference"].startswith("iso-v") and not e["returns"]:
                logged[e["reference"]].append(e)
        for x in self.lines["iso-verdict"]:
            told[x["reference"]].append(x)
        for reference, copies in told.items():
            entries, faults = logged[reference], {x["fault"] for x in copies} - {None}
            self.check("I13 I6 B5", len(entries) <= 1, lambda: f"one identifier is logged as {entries}", copies[0])
            for x in copies:
                if not entries:
                    ok = x["status"] == "RJCT" and x["reason"] in faults and x["reason"] == copies[0]["reason"]
                elif x["fault"] or x["amount"] != int(entries[0]["amount"]):
                    ok = (x["status"], x["reason"]) == ("RJCT", "AM05")
                else:
                    ok = (x["status"], x["reason"]) == self.status_of(entries[0])
                self.check("I13", ok, lambda: f"{x}, where the log has {entries}, and others got {[(c['status'], c['reason']) for c in copies]}", x)

    def pages(self):
        """Fetchers that save their cursors get each message of a stretch once between them, and each payer's in order."""
        for span in self.lines["iso-fetched"]:
            got = [(x["share"], at) for x in self.lines["iso-page"] for at in x["positions"] if at <= span["last"]]
            due = [at for at in self.events[span["p"]] if span["after"] < at <= span["last"] and (e := self.entry(at))["kind"] == "transfer" and owner(e["to"]) == span["p"]]
            self.check("I14", sorted(at for _, at in got) == due, lambda: f"{len(got)} messages of {len(due)}, which differ at {sorted(set(due) ^ {at for _, at in got})[:5]}", span)
            last = Counter()
            for share, at in got:
                payer = share, self.entry(at)["processor"]
                self.check("I14", last[payer] < at, f"share {share} gave {at} after {last[payer]}", span)
                last[payer] = at

    def revocations(self):
        """A call that names its token in `by` has keys that no other token sends."""
        for x in self.lines["revoked"]:
            for c in (c for c in self.calls if c.get("by") == x["token"]):
                late = [e["position"] for item in c["items"] if (e := self.by_key.get((c["p"], number(item["key"])))) and e["position"] > x["position"]]
                self.check("T2", not late, f"{x['token']} was revoked at {x['position']}, and paid at {late}", c)

    def lookup(self, c, query):
        key = number(c["path"].split("/")[3])
        e, a = self.by_key.get((c["p"], key)), c["answer"]
        if c["status"] == 404:
            self.check("P4", not e or e["position"] > self.known(c["t0"])[1], lambda: f"404 for {e}, when {self.known(c['t0'])[1]} had been seen", c)
        elif c["status"] == 410:
            self.check("P18", self.too_old(c, (key >> 80) / 1000), "410 for a key within the horizon", c)
        elif c["status"] == 200 and a.get("status") == "pending":
            self.check("P4 P5", not e or e["position"] > self.known(c["t0"], c["gw"])[1], lambda: f"pending for {e}, after this gateway gave {self.known(c['t0'], c['gw'])[1]}", c)
        elif c["status"] == 200 and a.get("status") == "committed":
            self.check("P4 G1", self.same(e, a) and ("transfer" not in a or contents("transfer", a["transfer"]) == contents(e["kind"], e)), f"{a}, but the log has {e}", c)

    @functools.cached_property
    def first_private(self) -> float:
        """The lowest position whose receipt was of a later protocol than 3."""
        return min((c["answer"]["position"] for c in self.calls if c["op"] == "receipt" and c["status"] == 200 and c["answer"]["version"] > 3), default=float("inf"))

    def may_withhold(self, e: dict, processor: int) -> bool:
        """Whether an entry is another's, and may be of protocol 3. Only upgrade has that, until its first amendment has waited for a draw and then for that epoch."""
        if self.start["scenario"] != "upgrade" or e["processor"] == processor or e["kind"] == "lapse":
            return False
        epoch = self.start["params"]["epoch_rounds"] * self.start["params"]["round_ns"]
        return e["position"] < self.first_private and e["ns"] <= self.entry(min(self.decrees))["ns"] + epoch + max(epoch // 8, NOTICE)

    def receipt(self, c, query):
        a, parts = c["answer"], c["path"].split("/")
        if parts[2] == "receipts" and (e := self.entry(int(parts[3]))):
            party = c["p"] == e["processor"] or c["p"] in (owner(e["from"]), owner(e["to"])) and e["outcome"] in MOVED
            if c["status"] in (200, 403) and not party and c["p"] != owner(e["to"]):
                self.check("P12", c["status"] == 403, f"got the receipt of {e}", c)
            if party and e["position"] <= self.known(c["t0"], c["gw"])[1] and not (c["status"] == 403 and self.may_withhold(e, c["p"])):
                self.check("P11", c["status"] not in (403, 404, 410), f"{c['status']} for the receipt of {e}", c)
        if parts[2] == "transfers" and c["status"] == 404 and a["code"] == "unknown_key":
            self.lookup(c, query)
        if c["status"] != 200:
            return
        e = self.entry(a["position"])
        true = self.same(e, a) and ("transfer" not in a or contents("transfer", a["transfer"]) == contents(e["kind"], e))
        if "balance" in a:
            true = true and (int(a["balance"]), int(a["held"]), a["frozen"]) == self.state_at(a["account"], a["position"])
        self.check("G12 P11", true and (parts[2] != "transfers" or number(parts[3]) == number(e["key"])), f"the receipt of {a['position']} is not true to {e}", c)
        proof = a["proof"]
        if "slot" in proof:
            votes = len(signers(proof["endorsement"], self.fleet_of(proof["header"], proof)) & set(proof["slot"]["members"]))
            self.check("B1", votes > 2 * tolerated(self.start["params"]["committee_size"]), f"only {votes} of its committee signed", c)
        for sealed in filter(None, (proof, proof.get("later"))):
            fleet = self.fleet_of(sealed["header"], proof)
            votes = len(signers(sealed["seal"], fleet))
            self.check("B1", votes >= quorum(len(fleet)), f"only {votes} of {len(fleet)} sealed header {sealed['header']['height']}", c)

    def fleet_of(self, header, proof):
        """The validators of a header's roster, in order. A receipt that was issued again lists later amendments too."""
        fleet = set(range(self.start["validators"]))
        for amendment in takewhile(lambda x: x["previous"] != header["roster"], proof.get("amendments") or []):
            for v in amendment.get("validators") or []:
                (fleet.discard if v.get("removed") else fleet.add)(v["id"])
        return sorted(fleet)

    def beyond_horizon(self, c, after):
        e = self.entry(after) or self.log[0]
        self.check("P19", self.too_old(c, e["ns"] / 1e9), f"410 after {after}, which is within the horizon", c)

    def statement(self, c, query):
        account, a, after = c["path"].split("/")[3], c["answer"], int(query.get("after", 0))
        since, before = nanos(query.get("since")), nanos(query.get("before")) or float("inf")
        if c["status"] == 410 and not since:
            self.beyond_horizon(c, after)
        if c["status"] != 200:
            return
        due = [(at, change) for at, _, change in self.history.get(account, []) if change and at > after and since <= self.log[at - 1]["ns"] < before]
        got = [(x["position"], int(x["change"])) for x in a["lines"] if int(x["change"])]
        true = all(self.shows(x) and int(x["balance"]) == self.state_at(account, x["position"])[0] for x in a["lines"])
        want = [d for d in due if d[0] <= a["next_after"]]
        self.check("P9" + " P19" * bool(self.horizons.get(c["gw"])), true and got == want, lambda: f"{c['path']} differs from the log at {sorted(set(got) ^ set(want))[:4]}", c)
        for x in a["lines"]:
            self.reference(x, c)
        if not a["more"]:
            left_out = [at for at, _ in due if at > a["next_after"] and self.log[at - 1]["ns"] <= nanos(a["as_of"])]
            self.check("P10", not left_out, f"{c['path']} is as of {a['as_of']}, without {left_out[:4]}", c)
        if not a["more"] and since:
            missing = [at for at, _ in due if at > a["next_after"] and self.first_seen(at) < c["t0"] - STALE]
            self.check("P10", not missing, f"{c['path']} says more: false, without {missing[:4]}, which were committed over {STALE} s before", c)
        elif not a["more"]:
            self.not_back(c, query, a["next_after"])

    def first_control(self) -> float:
        """Events that move no money begin with protocol 6. Only two scenarios have an earlier one, until some time after their last switch."""
        if self.start["scenario"] not in ("upgrade", "rolling"):
            return 0
        switch = max(at for at in self.decrees if self.entry(at)["kind"] == "upgrade")
        shown = (x["position"] for s in self.lines["stream"] for _, x in s.get("events", []) if x["position"] in self.controls[s["p"]])
        return min((at for at in shown if at > switch), default=float("inf"))

    def streams_truly(self, processor: int, x: dict) -> bool:
        control = self.controls[processor].get(x["position"])
        if not control:
            return self.shows(x)
        return self.same(self.entry(x["position"]), x) and x == x | {"from": TREASURY, "amount": "0"} | control

    def streams(self):
        first = self.first_control()
        due = defaultdict(list, {p: sorted(self.events[p] + [at for at in self.controls[p] if at >= first]) for p in {*self.events, *self.controls}})
        for s in self.lines["stream"]:
            if s["status"] == 410:
                self.beyond_horizon(s, s["after"])
            if s["status"] != 200:
                continue
            events, n = due[s["p"]], bisect.bisect_right(due[s["p"]], s["after"])
            silence = 0
            for t, x in s["events"] + [(s["t"], None)]:
                want = events[n] if n < len(events) else None
                since = max(self.first_seen(want), s["t0"]) if want else t
                if t - since > silence and not self.paused(s["gw"], since, t):
                    silence = max(silence, self.moving(since, t))
                if x is None or not self.check("P7" + " P19" * bool(self.horizons.get(s["gw"])), x["position"] == want and self.streams_truly(s["p"], x), lambda: f"wanted event {want}, and got {x}", s):
                    break
                self.reference(x, s)
                n += 1
            self.check("P8", silence <= SILENT, f"a stream stayed open and silent for {silence:.0f} s while its events were being committed", s)

    # Progress.

    def progress(self):
        params, n = self.start["params"], self.start["validators"]
        size, f = params["committee_size"], tolerated(params["committee_size"])
        epoch, tenure = params["epoch_rounds"] * params["round_ns"] / 1e9, 2.4 * max(1, params["round_ns"] / 1e8)
        samples, seats, troubled = [], {}, set()  # a sample is (time, whether the bound's assumptions hold, how many are faulty)
        for x in self.lines["fleet"]:
            epochs, sound = Counter(e for e, _ in x["sound"].values()), Counter(c for _, c in x["sound"].values())
            holds = len(x["sound"]) >= quorum(n) and (len(epochs) > 1 or all(sound[c] >= size - f for c in range(params["committees"])))
            samples.append((x["t"], holds, n - len(x["sound"])))
            if len(x["sound"]) == n and len(epochs) == 1:
                seats[min(epochs)] = {v: c for v, (_, c) in x["sound"].items()}
            elif len(x["sound"]) < n:
                troubled |= set(epochs)
        for e in seats:  # while members are missing, the draw may put their spread first
            if e + 1 in seats and params["committees"] > 1 and not troubled & {e - 1, e}:
                moved = Counter(c for v, c in seats[e].items() if seats[e + 1][v] != c)
                self.check("B12", all(moved[c] >= size // 4 for c in range(params["committees"])), f"after epoch {e}, those who moved were {dict(moved)}")
        faults, longest = self.lines["fault"], Counter()
        for probe in self.lines["probe"]:
            t0, t1 = probe["t0"], probe["t"]
            during = [x for x in faults if x["t0"] < t1 and t0 < x["t"] + 4]
            name = during[-1]["name"] if during else "no fault"
            longest[name] = max(longest[name], round(t1 - t0, 1))
            begin, row, worst = t0, 0, (0, 0, 0)
            for t, holds, faulty in samples[max(0, bisect.bisect(samples, (t0,)) - 1):bisect.bisect(samples, (t1,))]:
                begin, row = (begin, max(row, faulty)) if holds else (t + 1, 0)
                bound = (f + row + 1) * tenure + 0.8 + 0.2 * (1 + (t - begin) // epoch)
                worst = max(worst, (t - begin - bound, t - begin, bound))
            also = "".join(f" {i}" for x in during for i in x["ids"] if i in ("B10", "B14"))
            self.check("G3" + also, worst[0] <= 0, f"a probe waited {worst[1]:.1f} s within the assumptions, where the bound is {worst[2]:.1f} s ({name})", probe)
            healed = max([t0] + [x["t"] for x in faults if x["t0"] < t1])
            self.check("B9", probe["answered"] and t1 - healed < HEALED, f"a probe waited {t1 - healed:.0f} s after {name} was healed", probe)
            for q in self.lines["quick"]:
                if q["t0"] < t0 < q["t"]:
                    self.check(q["id"], t1 - t0 <= q["limit"], f"a probe waited {t1 - t0:.1f} s ({name})", probe)
        self.notes.append(f"longest waits: {dict(longest)}")
        slots = [(c["probe"], c["answer"]["proof"]["slot"]["committee"]) for c in self.calls if c.get("probe") and c["status"] == 200]
        for s in self.lines["serves"]:
            served = Counter(c for t, c in slots if s["t0"] < t < s["t"])
            self.check("G14", served[s["committee"]], f"its leader's fate: {s['after']}. Committee {s['committee']} then ordered none of the probes of {s['t'] - s['t0']:.0f} s: {dict(served)}", s)

    def verdict(self):
        if self.log is not None:
            self.replay()
        self.audits()
        self.timelines()
        self.every_call()
        self.submissions()
        if self.log is not None:
            for c in self.calls:
                rule = getattr(self, c["op"]) if c["op"] in ("lookup", "receipt", "statement", "totals", "open_holds", "profile") or c["op"] == "balance" and c["status"] == 200 else None
                self.unopened(c)
                if rule:
                    rule(c, dict(parse_qsl(urlsplit(c["path"]).query)))
            self.streams()
            self.instant_payments()
            self.verdicts()
            self.pages()
            self.revocations()
            self.rotations()
        self.progress()
        for c in self.lines["claim"]:
            self.check(c["id"], c["ok"], c["what"], c)
        self.tried["G19"] += len(self.lines["act"])
        for fault in self.lines["fault"]:  # these two hold if no answer was wrong under that fault
            for promise in {"P16", "P17"} & set(fault["ids"]):
                self.check(promise, not any(self.count[i] for i in ("B1", "B5", "B6", "P4", "P7", "P9")), f"a wrong answer in a run with: {fault['name']}")
        self.notes += [x["what"] for x in self.lines["note"]]
        return {"run": f"{self.start['scenario']}, seed {self.start['seed']}", "tried": self.tried, "broken": self.broken, "count": self.count, "notes": self.notes,
                "mistakes": [m["what"] for m in self.lines["mistake"]], "calls": len(self.calls), "entries": len(self.log or []),
                "events": sum(len(s["events"]) for s in self.lines["stream"]), "faults": sum(len(self.lines[k]) for k in ("fault", "gateway-fault", "mixed-fault"))}


def unescaped(cell: str) -> str:
    """A reference as it was sent, from its cell in the audit's entries, by the rule in docs/audit/auditors.md."""
    text = re.sub(r"""^'(?=['" ]*[-=+@－＝＋＠])""", "", cell)
    return re.sub(r"\\u([0-9a-f]{4})", lambda code: chr(int(code[1], 16)), text)


def load(folder):
    with open(os.path.join(folder, "record.jsonl")) as f:
        record = [json.loads(line) for line in f]
    if not any(x["k"] == "audit" and x["result"] for x in record) or not os.path.exists(os.path.join(folder, "balances.csv")):
        return record, None, None
    table = lambda name, reader: list(reader(open(os.path.join(folder, name + ".csv"), newline="")))
    entries = [{**row, "reference": unescaped(row["reference"])} for row in table("entries", csv.DictReader)]
    return record, entries, {name: table(name, csv.reader)[1:] for name in ("history", "balances")}


def judge_folder(folder):
    return Judge(*load(folder)).verdict()


def report(verdicts):
    """Prints one line for each promise. Gives 1 if any is broken, or if the checker itself failed."""
    for v in verdicts:
        print(f"{v['run']}: {v['calls']} calls, {v['events']} events, {v['entries']} entries, {v['faults']} faults")
        for note in v["notes"] + ["MISTAKE OF THE CHECKER: " + m for m in v["mistakes"][:3]]:
            print("    " + note)
    for promise in IDS:
        tried, bad = [v for v in verdicts if v["tried"].get(promise)], [v for v in verdicts if v["broken"].get(promise)]
        checks = sum(v["tried"][promise] for v in tried)
        if bad:
            print(f"{promise:4} BROKEN in {len(bad)} of {len(tried)} runs, {sum(v['count'][promise] for v in bad)} of {checks} checks")
            for v in bad:
                print(f"         {v['run']}: {v['broken'][promise][0]}")
        else:
            print(f"{promise:4} held ({checks} checks in {len(tried)} runs)" if tried else f"{promise:4} not exercised")
    return int(any([v["broken"] or v["mistakes"] for v in verdicts]))
