"""What a processor or the scheme has ruled out stays ruled out, whatever fails: second verdicts, revoked tokens, limits and faulty files."""
import contextlib
import csv
import json
import re
import shutil
import subprocess
import time
import uuid
from pathlib import Path

from clients import OPENING, QUIET, dated_key
from judge import tag
from more import LIGHT, Bank, Operator, pacs008, set_flag
from net import Process, fetch, now, until
from scenarios import each, lose_a_quarter_and_the_gateways, ordeal, power_cut, scenario

LIST, STRANGERS = 16384, 1024  # a processor's revocations; those that a gateway's file need not name


@contextlib.contextmanager
def repeating(r, *works):
    """Calls each again and again, side by side."""
    going = [True]

    def repeat(work):
        while going:
            work()
    threads = [r.record.spawn(repeat, work) for work in works]
    yield
    going.clear()
    each(threads, lambda t: t.join(90))


@scenario(shape="2x4", rate=LIGHT)
def verdicts(r):
    """Sound, rival and faulty copies of a payment race through two gateways. The payee fetches pages, in three shares."""
    s, rng, shares = Bank(r), r.clients.rng("verdicts"), range(1, 4)
    after = s.height()
    cursors = {n: f"{after}_{n}of{len(shares)}" for n in shares}

    def race():
        reference = f"iso-v{rng.getrandbits(50)}"
        ids = rng.choice([dict(uetr=uuid.uuid4()), dict(txid=reference), dict(uetr=uuid.uuid4(), txid=reference)])
        ends = f"0:{QUIET + rng.randrange(70, 90)}", f"1:{QUIET + 70}"

        def copy(amount, fault, **more):
            text = pacs008(*ends, reference, amount, limit=4, **ids, **more)

            def send():
                time.sleep(rng.choice([0, 0, 0.02, 0.2]))
                status, reason, _ = s.send(s.c.of[0], text)
                s.claim("B9", status, f"{reference} had no final status in 60 s")
                if status:
                    r.record.write("iso-verdict", reference=reference, amount=amount, fault=fault, status=status, reason=reason)
            return send
        copies = rng.sample([copy(1, None), copy(2, None), copy(1, "AM03", currency="USD"), copy(1, "DT01", day="2099-01-01")], rng.choice([2, 3, 4]))
        s.together(*copies)
        s.together(*copies)

    def page(n):
        g = rng.choice(s.c.of[1])
        code, headers, text = fetch(f"{g.url}/v1/iso20022/messages?cursor={cursors[n]}&limit={rng.choice([1, 7, 1000, 1000])}&wait=1s", token=g.token, timeout=9)
        if code != 200:
            time.sleep(0.1)
            return code
        messages = re.findall("<Document.*?</Document>", text, re.S)
        r.record.write("iso-page", gw=g.name, share=n, positions=[int(tag("ClrSysRef", m)) for m in messages])
        cursors[n] = headers["Tidewater-Cursor"]
        for m in messages:
            if "RjctTm" in m and tag("EndToEndId", m).startswith("iso-v") and rng.random() < 0.9:
                r.record.spawn(s.reply, s.c.of[1], tag("EndToEndId", m), f"<OrgnlUETR>{tag('UETR', m)}</OrgnlUETR>", rng.choice(["ACSP", "ACSP", "RJCT"]))
        return code
    with repeating(r, *[lambda n=n: page(n) for n in shares]), repeating(r, *[race] * 4):
        ordeal(r)
    last, s.c.busy = s.height(), False
    time.sleep(3)
    for n in shares:
        s.claim("I14", until(lambda: page(n) == 204, 30, 0), f"share {n} comes to its end")
    r.record.write("iso-fetched", p=1, after=after, last=last)


class Tokens(Operator):
    """A processor's standbys have copies of its token file, which never learn of a revocation."""

    def __init__(self, r, names):
        super().__init__(r)
        self.owner, self.secret = names, {}
        for name, p in names.items():
            self.secret[name] = self.add(p, name)
        with r.fault("standbys get token files of their own", "P16"):
            for p in set(names.values()):
                shutil.copy(self.file(p), self.file(p) + ".stale")
                for g in self.c.of[p][1:]:
                    g.kill()
                    set_flag(g, "--token-file", self.file(p) + ".stale")

    def file(self, p):
        return self.c.of[p][0].flag("--token-file")

    def add(self, p, name, *limits):
        return self.net.tool("token", "add", name, "--scopes", "pay,read", *limits, "--token-file", self.file(p)).stdout.strip()

    def spend(self, name, g=None):
        p = self.owner[name]
        items = [self.transfer(p, self.rng.randrange(70, 90), 3, 1) for _ in range(3)]
        answer = self.c.post(g or self.rng.choice(self.c.of[p]), "transfers", items, token=self.secret[name], by=name, wait=1)
        time.sleep(0.03)
        return answer

    def revoke(self, name):
        p = self.owner[name]
        done = self.net.tool("token", "revoke", name, "--token-file", self.file(p), "--confirm", "--wait", "10s", "--json", *self.at(self.c.of[p][0]))
        if done.returncode == 0:
            self.r.record.write("revoked", token=name, position=json.loads(done.stdout)["position"])
        return done

    def revoke_in_use(self, name):
        with repeating(self.r, *[lambda: self.spend(name)] * 3):
            self.claim("T2", until(lambda: self.revoke(name).returncode == 0, 90), f"the revocation of {name} gets a position")
            time.sleep(3)

    def dead(self, names, when):
        for name in names:
            for g in self.c.of[self.owner[name]]:
                self.claim("T3", until(lambda: self.spend(name, g) == 401, 40), f"{g.name} refuses {name} {when}")


@scenario(epoch="4s", shape="2x4", rate=LIGHT)
def revocations(r):
    """Tokens are revoked while they pay through every gateway, two of which have horizons."""
    s = Tokens(r, {f"till-{p}-{n}": p for n in range(6) for p in (0, 2)})
    waiting, gone = list(s.owner), []

    def first_pay():
        for name in waiting[:2]:
            s.claim("T2", until(lambda: "posted" in str(s.spend(name, s.c.of[s.owner[name]][-1])), 30), f"{name} pays before it is revoked")

    def revoke():
        gone.extend(names := [waiting.pop(0), waiting.pop(0)])
        each([r.record.spawn(s.revoke_in_use, name) for name in names], lambda t: t.join())
    ordeal(r, meanwhile=revoke, before=first_pay)
    s.dead(gone, "after the faults")
    with repeating(r, *[lambda: s.spend(s.rng.choice(gone))] * 6):
        with r.fault("old token files come back, and gateways and a quarter lose their disks in a blackout", "O5", "B2", "P16"):
            power_cut(r)
            for p in (0, 2):
                shutil.copy(s.file(p) + ".stale", s.file(p))
            lose_a_quarter_and_the_gateways(r)
    s.dead(gone, "with an old token file and an empty folder")


@scenario(epoch="4s", shape="2x4", rate=LIGHT)
def full_list(r):
    """Made-up tokens are revoked until a gateway refuses, and then its file fills the log's list."""
    s = Tokens(r, {"first": 2, "last": 2, "beyond": 2})
    main = s.c.of[2][0]

    def made_up():
        r.record.write("revocation", id=(name := s.rng.randbytes(6).hex()))
        return name

    def stranger():
        return s.get(main, "/v1/revocations?wait=20ms", raw=json.dumps({"token_id": made_up(), "processor": 2}), wait=0)[0]

    def listed():
        s.audit("--entries", s.path("so-far.csv"))
        with open(s.path("so-far.csv"), newline="") as f:
            return len({e["reference"] for e in csv.DictReader(f) if e["kind"] == "attest" and e["reference"].startswith("revokes ") and e["outcome"] == "posted"})

    def fill(count):
        with open(s.file(2), "a") as f:
            f.write("".join(f"# revoked old-{name} {name}\n" for name in (made_up() for _ in range(count))))
    s.revoke_in_use("first")
    again = json.dumps({"token_id": made_up(), "processor": 2})
    with r.fault("one revocation is repeated in a stall", "O6"), repeating(r, *[lambda: s.get(main, "/v1/revocations?wait=20ms", raw=again, wait=0)] * 4):
        each(r.all, Process.pause)
        time.sleep(3)
    with r.fault("a thief revokes made-up tokens, while f of each committee are dead and the gateway is killed and wiped", "O1", "P16"):
        each(r.each_committee(r.f), Process.kill)
        with repeating(r, *[lambda: stranger() in (0, 400) and time.sleep(0.1)] * 8):
            for hurt in (main.kill, main.wipe, main.kill, main.wipe):
                time.sleep(r.rng.uniform(2, 4))
                hurt()
                main.start()
            s.claim("T4", until(lambda: stranger() == 400, 60, 0), "the gateway comes to refuse made-up tokens")
            time.sleep(5)
    s.claim("T4", (count := listed()) <= 1 + STRANGERS, f"one gateway has logged {count - 1} revocations of tokens that its file does not name")
    parts = [(LIST - 1 - count + n) // 6 for n in range(6)]
    ordeal(r, meanwhile=lambda: fill(parts.pop()))
    fill(sum(parts))
    s.claim("T4", until(lambda: listed() == LIST - 1, 60), "every revocation of the file is logged")
    s.revoke_in_use("last")
    done = s.revoke("beyond")
    s.claim("T4", done.returncode == 1 and "revocations is full" in done.stderr, f"one more fails, and says why: {done.stderr}")
    s.claim("T4", s.spend("beyond", main) == 401, "the gateway whose file has it refuses that token")
    with repeating(r, *[lambda: s.spend(s.rng.choice(["first", "last"]))] * 4):
        with r.fault("with a full list, gateways and a quarter lose their disks in a blackout", "O5", "B2", "P16"):
            power_cut(r)
            lose_a_quarter_and_the_gateways(r)
    s.dead(["first", "last"], "with a full list")
    s.claim("T4", (count := listed()) == LIST, f"the log lists {count}")
    for g in s.c.of[2]:
        s.claim("T4", s.pays(g), f"{g.name} pays with a full list")
    with r.fault("the operators replace the key, and a quarter and a standby lose their disks", "O2", "P16"):
        r.net.tool("keygen", "processor", "processor-2", "--dir", s.path("new"), *s.genesis)
        s.enact("--rekey-processor", s.path("new/descriptor.json"), through=s.c.of[3][0], wait=False)
        for g in s.c.of[2]:
            g.kill()
            g.command += ["--former-key-file", g.flag("--key-file")]
            set_flag(g, "--key-file", s.path("new/processor-processor-2.key"))
        each(r.quarter() + s.c.of[2][-1:], Process.wipe)
    s.revoke_in_use("beyond")
    s.dead(s.owner, "once the key is replaced")


@scenario(epoch="4s", shape="2x4", rate=LIGHT)
def limits(r):
    """Processor 0 keeps running into its limits, closes an account that is being paid, and races for permits. A limited token tries its bounds."""
    s, rng, daily = Tokens(r, {}), r.clients.rng("limits"), iter(["2000", "9000", "none", "16000", "12000", "30000"])
    token = s.add(0, "till", "--accounts", f"0:{QUIET + 80}-0:{QUIET + 84}", "--max-amount", "50")
    closing, frozen, other = (f"0:{QUIET + n}" for n in (70, 71, 72))
    pay = lambda source, to, amount: ("transfers", {"from": source, "to": to, "amount": str(amount)})
    s.outcome(0, *pay(closing, other, OPENING))
    s.outcome(0, "freezes", {"account": frozen, "frozen": True})
    time.sleep(1.5)

    def control():
        s.outcome(0, *rng.choice([("closures", {"account": closing}), ("closures", {"account": closing, "reopen": True}), pay(other, closing, 1), pay(closing, other, 1),
                                  pay(closing, other, 1), ("permits", pay(frozen, other, 2)[1]), pay(frozen, other, 2), pay(frozen, other, 2), pay(frozen, other, 3)]))

    def limited():
        terms = [(rng.choice([79, 80, 82, 84, 84, 84, 85]), rng.choice([1, 1, 1, 50, 51])) for _ in range(rng.choice([1, 2]))]
        status, answer = s.c.call(s.c.writer[0], "transfers", "/v1/transfers", [s.transfer(0, index, 1, amount) for index, amount in terms], token=token)
        within = all(80 <= index <= 84 and amount <= 50 for index, amount in terms)
        if status not in (0, 429, 503):
            s.claim("T1", status == 200 if within else status == 403 and answer["code"] == "token_limit", f"{terms} gave {status} {answer}")
        time.sleep(0.05)
    with repeating(r, limited, *[control] * 4):
        ordeal(r, before=lambda: s.enact("--limit", f"0=largest_payment:{rng.choice([160, 720])},daily_outflow:{next(daily)}", through=s.c.of[3][0], wait=False))


@scenario(shape="2x4", rate=LIGHT)
def files(r):
    """`pay` is killed and run again until it has paid a file. With one faulty row it must pay none, which the judge sees as entries that nobody sent."""
    s, rng = Operator(r), r.clients.rng("files")
    file, results = Path(s.path("payroll.csv")), Path(s.path("paid.csv"))
    command = [r.net.binary, "pay", file, "--results", results, "--batch", "50", "--url", ",".join(g.url for g in s.c.of[0]), "--token", s.payer.token]

    def write(count, last=""):
        items = [{"key": dated_key(rng, now()), "from": f"0:{rng.randrange(400, QUIET)}", "to": f"3:{n % QUIET}", "amount": "1", "reference": f"wage {n}"} for n in range(count)]
        file.write_text("key,from,to,amount,reference\n" + "".join(",".join(x.values()) + "\n" for x in items) + (last and f"{dated_key(rng, now())},0:400,3:1,{last}"))
        return items

    def run(seconds):
        try:
            return subprocess.run(command, capture_output=True, timeout=seconds).returncode
        except subprocess.TimeoutExpired:
            return None

    def pay():
        items = write(2000)
        run(rng.uniform(0.3, 1))
        s.claim("P32", until(lambda: run(rng.uniform(1, 20)) == 0, 90), "the file is paid in the end")
        with open(results, newline="") as f:
            told = [(x["key"], int(x["position"]), x["outcome"]) for x in csv.DictReader(f)]
        again = s.c.settle(0, "transfers", items, rng)
        s.claim("P32", told == [(x["key"], x.get("position"), x.get("outcome")) for x in again], "its results are those that a retry of each row gets")

    def refuse():
        for last in ("12,50\n", "1,200\n", "950,13th month\n", "950,09.01.2027\n", "12,-\n", "+12,50\n", "12.50,rent\n", "1,200,rent\n", "95"):
            write(20, last)
            s.claim("P33", run(30) in (1, 2), f"a file that ends in {last!r} is refused")
    ordeal(r, meanwhile=pay, before=refuse)
