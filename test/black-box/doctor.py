"""Shows that the judge can fail: each falsification of a sound record must break the promise that is named."""
import pickle

import judge


def call(record, op, test=lambda c: True):
    """The last successful call of that kind."""
    return next(c for c in reversed(record) if c["k"] == "call" and c["op"] == op and c["status"] == 200 and test(c))


def line(record, kind, test=lambda x: True):
    return next(x for x in reversed(record) if x["k"] == kind and test(x))


def row(log, **fields):
    return next(e for e in log if all(e[k] == v for k, v in fields.items()))


def committed(record):
    return call(record, "transfers", lambda c: c["answer"]["results"][0]["status"] == "committed" and c["p"] == 3)


def plain_balance(record):
    return call(record, "balance", lambda c: "account" in c["answer"] and c["answer"]["position"] > 1000)


def first_balance(record, log, exports):
    plain_balance(record)["answer"].update(position=1, balance="1000", held="0", frozen=False)


def lose_period(record, log, exports):
    c = call(record, "statement", lambda c: "since" in c["path"] and c["answer"]["lines"])
    c["answer"].update(lines=[], next_after=0, more=False)
    c["t0"] += 20


def silence(record, log, exports):
    s = line(record, "stream", lambda s: len(s["events"]) > 10)
    s.update(events=s["events"][:5], t=s["t"] + 30)


def logged_twice(record, log, exports):
    log.append(row(log, kind="transfer", outcome="insufficient_funds", linked="") | {"position": len(log) + 1, "time": log[-1]["time"]})


DOCTORS = {
    "B1": ("a result has another position", lambda r, log, x: committed(r)["answer"]["results"][0].update(position=7)),
    "B3": ("a validator has another log", lambda r, log, x: line(r, "audit")["result"].update(raw="00")),
    "B4": ("an overdraft is posted", lambda r, log, x: row(log, outcome="insufficient_funds", linked="").update(outcome="posted")),
    "B5": ("a key is logged twice", logged_twice),
    "B6": ("a balance is wrong", lambda r, log, x: plain_balance(r)["answer"].update(balance="123456789")),
    "B7": ("a balance goes back", first_balance),
    "B8": ("an entry that nobody sent is logged", lambda r, log, x: row(log, kind="transfer", processor="3").update(key="1")),
    "B9": ("a probe is never answered", lambda r, log, x: line(r, "probe").update(answered=False)),
    "G3": ("a probe waits for 22 s", lambda r, log, x: line(r, "probe").update(t0=line(r, "probe")["t"] - 22)),
    "G5": ("a balance is stale", first_balance),
    "G8": ("a late transfer posts", lambda r, log, x: row(log, kind="transfer", outcome="posted", linked="").update(deadline="2020-01-01T00:00:00Z")),
    "G9": ("a hold is answered twice", lambda r, log, x: row(log, kind="refuse", outcome="unknown_hold").update(outcome="released")),
    "G10": ("half of a chain posts", lambda r, log, x: row(log, outcome="linked_failed").update(outcome="posted")),
    "G11": ("money is made", lambda r, log, x: x["balances"][0].__setitem__(1, "99999999")),
    "G12": ("a receipt is false", lambda r, log, x: call(r, "receipt")["answer"].update(outcome="overflow")),
    "P1": ("a false conflict", lambda r, log, x: committed(r)["answer"]["results"][0].update(status="conflict")),
    "P2": ("a refused request is logged", lambda r, log, x: committed(r).update(status=429, answer={"code": "overloaded"}, retry_after="1")),
    "P4": ("404 for a logged key", lambda r, log, x: call(r, "lookup", lambda c: 0 < c["answer"].get("position", 0) < len(log) // 2).update(status=404, answer={"code": "unknown_key"})),
    "P7": ("an event is left out", lambda r, log, x: line(r, "stream", lambda s: len(s["events"]) > 10)["events"].pop(5)),
    "P8": ("a stream falls silent", silence),
    "P9": ("a statement lacks a line", lambda r, log, x: call(r, "statement", lambda c: any(int(l["change"]) for l in c["answer"]["lines"]))["answer"].update(lines=[])),
    "P10": ("a past period is cut short", lose_period),
    "C4": ("a total is wrong", lambda r, log, x: call(r, "totals")["answer"].update(total="1")),
    "I5": ("a return is larger than its payment", lambda r, log, x: next(e for e in log if e["returns"] and e["outcome"] == "posted").update(amount="9999")),
    "P18": ("a fresh key is forgotten", lambda r, log, x: committed(r)["answer"]["results"][0].update(status="forgotten")),
}


def unasked(**fields):
    """Adds an entry that moves no money."""
    def falsify(record, log, exports):
        log.append(row(log, kind="transfer", outcome="insufficient_funds", linked="", returns="") | {"position": len(log) + 1, "time": log[-1]["time"], "key": "1"} | fields)
    return falsify


def second_claim(record, log, exports):
    """A transfer before a return's claim becomes a claim too."""
    n = next(n for n, e in enumerate(log) if e["kind"] == "claim" and not log[n - 1]["linked"] and not log[n - 2]["linked"])
    log[n - 1] = log[n] | {"position": n, "key": "1"}


SENDERS = [("an ISO 20022 payment that nobody sent is logged", unasked(reference="iso-1")), ("a return has a claim too many", second_claim),
           ("a rotation that nobody asked for is logged", unasked(kind="rotate")), ("an amendment that nobody submitted is logged", unasked(kind="amend")),
           ("a switch of protocol that nobody submitted is logged", unasked(kind="upgrade")),
           ("a balance is attested unasked", unasked(kind="attest", **{"from": "3:1"}))]


def main(folder):
    """Give it a run of the scenario calm."""
    sound = pickle.dumps(judge.load(folder))
    if already := judge.Judge(*pickle.loads(sound)).verdict()["broken"]:
        print("this record is not sound to begin with:", " ".join(already))
        return 1
    missed = 0
    for promise, (what, falsify) in [*DOCTORS.items(), *(("B8", x) for x in SENDERS)]:
        copy = pickle.loads(sound)
        falsify(*copy)
        broken = judge.Judge(*copy).verdict()["broken"]
        missed += promise not in broken
        print(f"{promise:4} {'caught' if promise in broken else 'MISSED'}: {what} (broken: {' '.join(broken)})")
    return int(missed > 0)
