"""Scripted requests, for promises that random traffic would seldom try. They run beside the usual load."""
import json
import os
import re
import time
import uuid

from clients import QUIET, dated_key, stamp
from net import Process, now, until


class Script:
    def __init__(self, r):
        self.r, self.c, self.claim, self.rng = r, r.clients, r.record.claim, r.clients.rng("script")
        self.payer, self.payee = self.c.of[0][0], self.c.of[1][0]

    def transfer(self, p, index, to, amount=5, **more):
        return {"key": dated_key(self.rng, now()), "from": f"{p}:{QUIET + index}", "to": f"{to}:{QUIET + index}", "amount": str(amount), **more}

    def settle(self, g, items, op="transfers"):
        return self.c.settle(g.processor, op, items, self.rng, g)

    def get(self, g, path, **more):
        return self.c.call(g, "script", path, **more)

    def balance(self, g, index):
        return int(self.c.call(g, "balance", f"/v1/accounts/{g.processor}:{QUIET + index}?min_position={max(self.c.high.values())}", wait=10)[1]["balance"])


def horizon(r):
    s = Script(r)
    none, short, long = s.c.of[2]
    time.sleep(12)
    for key, code in ((dated_key(s.rng, now() + 20), "future_key"), ("12345", "undated_key")):
        status, answer = s.c.call(short, "transfers", "/v1/transfers", [s.transfer(2, 10, 0, key=key)])
        s.claim("P18", status == 400 and answer["code"] == code, f"wanted {code}, got {status} {answer}")
    # A chain has one key that is older than one gateway's horizon. It waits at another gateway while the log is stalled.
    for first in (none, long, long):
        with r.fault("freeze all validators, and send one chain to two gateways", "P19", "P22"):
            chain = [s.transfer(2, 11, 0, key=dated_key(s.rng, now() - 20), linked=True), s.transfer(2, 11, 0)]
            s.settle(first, [s.transfer(2, 12, 0)])
            for v in r.all:
                v.pause()
            s.c.post(first, "transfers", chain, wait=1)
            s.c.post(short, "transfers", chain, wait=1)
        s.settle(first, chain)
    with r.fault("hurt gateways", "P19"):
        r.hurt_gateways(20)


def future_key(r):
    """A key that is dated ahead must not pay twice (B5)."""
    s = Script(r)
    none, short, _ = s.c.of[2]
    t = s.transfer(2, 10, 0, key=dated_key(s.rng, now() + 40))
    with r.fault("a key from the future, retried at a gateway with a horizon", "P19"):
        s.settle(none, [t])
        time.sleep(32)
        s.settle(short, [t])


def message(kind, body):
    name, version = {"008": ("FIToFICstmrCdtTrf", "09"), "004": ("PmtRtr", "10")}[kind]
    return (f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.{kind}.001.{version}"><{name}><GrpHdr><MsgId>{uuid.uuid4().hex}</MsgId>'
            f'<CreDtTm>{stamp(now())}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>{body}</{name}></Document>')


def iso(s):
    """References begin with "iso", since the gateway makes these keys. If a payment arrives as a hold, the payee accepts it."""
    def accept(e):
        if e["outcome"] == "held" and e.get("reference", "").startswith("iso"):
            s.settle(s.payee, [{"key": dated_key(s.rng, now()), "hold": e["position"], "action": "accept"}], "resolutions")
    s.c.spawn(s.c.stream, s.payee, s.c.high[1], 60, accept)

    def payment(index, ids, text="rent", to=1):
        party = lambda side, p: f"<{side}Acct><Id><Othr><Id>{p}:{QUIET + index}</Id></Othr></Id></{side}Acct>"
        return message("008", f'<CdtTrfTxInf><PmtId>{ids}</PmtId><IntrBkSttlmAmt Ccy="EUR">0.10</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr/>'
                              f'{party("Dbtr", 0)}<DbtrAgt><FinInstnId/></DbtrAgt><CdtrAgt><FinInstnId/></CdtrAgt><Cdtr/>{party("Cdtr", to)}'
                              f'<RmtInf><Ustrd>{text}</Ustrd></RmtInf></CdtTrfTxInf>')

    def send(g, xml):
        for _ in range(10):
            answer = str(s.get(g, "/v1/iso20022/messages", raw=xml, wait=10)[1])
            if "PDNG" not in answer:
                return answer
    xml = payment(20, "<EndToEndId>iso-1</EndToEndId><TxId>TX-1</TxId>")
    answers = [send(g, xml) for g in s.c.of[0] * 2]
    s.claim("P24", all("ACSC" in a for a in answers) and s.balance(s.payer, 20) == 990, "one message, sent four times, pays once")
    other = send(s.payer, payment(20, "<EndToEndId>iso-1</EndToEndId><TxId>TX-1</TxId>", text="another invoice"))
    s.claim("P24", "ACSC" not in other or s.balance(s.payer, 20) == 980, "another payment under a used TxId got ACSC, and was not paid")
    uetrs = [uuid.uuid4(), uuid.uuid4()]
    answers = [send(s.payer, payment(21 + n, f"<EndToEndId>iso-{2 + n}</EndToEndId><UETR>{u}</UETR>")) for n, u in enumerate(uetrs)]
    if second := re.search(r"<ClrSysRef>(\d+)", answers[1]) or s.claim("P24", False, f"no ClrSysRef in {answers[1]}"):
        send(s.payee, message("004", f'<TxInf><RtrId>R-1</RtrId><OrgnlEndToEndId>iso-2</OrgnlEndToEndId><OrgnlUETR>{uetrs[0]}</OrgnlUETR>'
                                     f'<OrgnlClrSysRef>{second[1]}</OrgnlClrSysRef><RtrdIntrBkSttlmAmt Ccy="EUR">0.10</RtrdIntrBkSttlmAmt></TxInf>'))
        time.sleep(2)
        s.claim("P25", s.balance(s.payer, 22) == 990, "a pacs.004 whose OrgnlUETR and OrgnlEndToEndId name one payment paid back the payer of another")


def privilege(s):
    net, g, standby = s.r.net, s.payee, s.c.of[1][1]
    paid = s.settle(s.payer, [s.transfer(0, 30, 1, 123)])[0]["position"]
    foreign = s.settle(s.payer, [s.transfer(0, 31, 2)])[0]["position"]
    for path in ("/v1/accounts/0:1", "/v1/accounts/0:999999", "/v1/accounts/0:1/statement", "/v1/accounts/0:1/proof", f"/v1/receipts/{foreign}"):
        s.claim("P12", s.get(g, path)[0] == 403, f"{path} at another processor's gateway")
    s.claim("P12", s.c.post(g, "transfers", [s.transfer(0, 32, 1)]) in (400, 403), "a debit of another's account")
    for wrong in (s.transfer(1, 30, 0, 124, returns=paid), s.transfer(1, 33, 0, 1, returns=paid)):
        s.claim("P23", s.c.post(g, "transfers", [wrong]) in (400, 409, 422), f"a return that does not match: {wrong}")
    grants = g.flag("--token-file")
    tokens = {scope: net.tool("token", "add", scope, "--scopes", scope, "--token-file", grants).stdout.strip() for scope in ("read", "pay", "administer")}
    time.sleep(1.5)
    freeze = [{"key": "77", "account": f"1:{QUIET + 34}", "frozen": True}]
    for scope, token in tokens.items():
        allowed = {"read": s.get(g, "/v1/accounts/1:1", token=token)[0] != 403, "pay": s.c.post(g, "transfers", [s.transfer(1, 35, 0)], token=token) != 403,
                   "administer": s.c.post(g, "freezes", freeze, token=token) != 403}
        s.claim("P13", [k for k in allowed if allowed[k]] == [scope], f"the scope {scope} allows {allowed}")
    told = "".join(json.dumps(s.c.call(g, "transfers", "/v1/transfers", [t], token=tokens["pay"])[1])
                   for t in (s.transfer(1, 33, 0, 1, returns=paid), s.transfer(1, 30, 0, 999, returns=paid)))
    s.claim("P13", not re.search(r"\b123\b", told), f"with only pay, the amount of an incoming payment was read from: {told}")
    s.c.busy = False
    time.sleep(3)
    s.settle(g, [s.transfer(1, 35, 0)])
    generation = lambda: s.get(standby, "/v1/status", wait=0)[1]["generation"]
    time.sleep(1)
    before = generation()
    s.get(standby, "/v1/accounts/1:1/proof", token=tokens["read"], wait=5)
    s.claim("P13", generation() == before, f"a proof asked of a standby with only read took the generation from {before} to {generation()}")
    s.c.busy = True
    ended = []
    reader = s.r.record.spawn(lambda: ended.append(s.c.stream(g, s.c.high[1], 10, token=tokens["read"])))
    time.sleep(1)
    net.tool("token", "revoke", "read", "--token-file", grants)
    reader.join(2)
    s.claim("P14", ended == [(200, True)] and s.get(g, "/v1/status", token=tokens["read"], wait=0)[0] == 401, "2 s after its revocation, a token is dead")
    for raw in ("{", "[]", '{"transfers":[]}', '{"transfers":[null]}', '{"transfers":[{"key":"-1","from":"1:1","to":"0:1","amount":"1"}]}',
                '{"transfers":[{"key":"9","from":"1:1","to":"0:1","amount":"9223372036854775808"}]}'):
        s.claim("P29", 400 <= s.get(g, "/v1/transfers", raw=raw)[0] < 500, f"the request {raw}")
    opened = s.settle(g, [{"key": "78", "profile": "customer 8812"}], "accounts")[0]
    profile = s.get(standby, f"/v1/accounts/{opened['account']}/profile?min_position={opened['position']}", wait=10)[1]
    s.claim("P27", profile.get("profile") == "customer 8812", f"the profile of a new account: {profile}")


def rotation(s):
    """The gateway is killed at a random moment of each rotation."""
    g = s.c.of[4][0]
    with s.r.fault("kill a gateway while it rotates its key", "P28"):
        for n in range(6):
            body = json.dumps({"key": str(900 + n)})
            s.r.record.spawn(lambda: s.get(g, "/v1/rotations", raw=body))
            time.sleep(s.rng.uniform(0, 0.15))
            g.wipe() if n % 2 else g.kill()
            g.start()
            s.claim("P28", until(lambda: "posted" in str(s.get(g, "/v1/rotations", raw=body)[1]), 30), "a rotation finishes after a crash")
            s.claim("P28", until(lambda: "posted" in str(s.c.post(g, "transfers", [s.transfer(4, 40, 3, 1)])), 30), "and the gateway pays again")


def amendment(s):
    """Moves a validator and lowers a quota. Then disks are wiped, so that they learn the change from the log."""
    net, v = s.r.net, s.rng.choice(s.r.all[1:])
    path, port, genesis = lambda name: os.path.join(net.dir, name), net.free_port(), ["--genesis", net.genesis_file]
    with s.r.fault("amend the roster, and wipe a quarter and the gateways", "O7"):
        steps = [net.tool("amend", "propose", *genesis, "--status", s.r.all[0].url.removesuffix("/status"), "--move", f"{v.id}=127.0.0.1:{port}",
                          "--quota", "3=open_holds:2", "--out", path("proposal.json"))]
        approvals = [path(f"approval-{n}.json") for n in range(net.genesis["threshold"])]
        steps += [net.tool("amend", "approve", path("proposal.json"), *genesis, "--key", path(f"keys/operator-{n}.key"), "--out", a) for n, a in enumerate(approvals)]
        steps += [net.tool("amend", "submit", path("proposal.json"), *approvals, *genesis, "--url", s.payer.url, "--token", s.payer.token)]
        s.claim("O7", not any(step.returncode for step in steps), "the amendment: " + "".join(step.stderr for step in steps))
        time.sleep(2 * net.params["epoch_rounds"] * net.params["round_ns"] / 1e9 + 2)
        v.kill()
        v.command += ["--set", f"listen=127.0.0.1:{port}"]
        net.ports[v] = str(port)
        for p in s.r.quarter() + net.gateways[:3]:
            Process.wipe(p)
    holds = s.settle(s.c.of[3][0], [s.transfer(3, 50, payee, hold_until=stamp(now() + 5)) for payee in (4, 1, 0)])
    s.claim("O8", sorted(h["outcome"] for h in holds) == ["held", "held", "over_quota"], f"three holds under a quota of two: {holds}")


def api(r):
    s = Script(r)
    for part in (privilege, iso, rotation, amendment):
        part(s)
