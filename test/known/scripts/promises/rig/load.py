"""One processor's clients. They record every call and its answer, and judge nothing.   load.py RUN_FOLDER PROCESSOR

They stop making new work when RUN_FOLDER/quiet exists, and end when RUN_FOLDER/stop does.
"""
import collections, http.client, itertools, json, os, random, re, signal, subprocess, sys, threading, time, traceback, uuid
from datetime import datetime, timezone
from urllib.parse import quote, urlsplit

now = time.time
def stamp(t): return datetime.fromtimestamp(t, timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
def v7(t=None):
    r = int.from_bytes(os.urandom(10), "big")
    return str(uuid.UUID(int=int((t or now()) * 1000) << 80 | 7 << 76 | (r >> 68) << 64 | 2 << 62 | r & (2**62 - 1)))
def texts(xml, name): return re.findall(r"<%s(?: [^>]*)?>([^<]*)</%s>" % (name, name), xml)
def doc(kind, body): return f'<?xml version="1.0" encoding="UTF-8"?>\n<Document xmlns="urn:iso:std:iso:20022:tech:xsd:{kind}">{body}</Document>'
def el(name, value): return f"<{name}>{value}</{name}>" if value else ""
def eur(n): return "%d.%02d" % divmod(n, 100)
def acct(name, a): return f"<{name}><Id><Othr><Id>{a}</Id></Othr></Id></{name}>"
def head(mid, more=""): return f"<GrpHdr><MsgId>{mid}</MsgId><CreDtTm>{stamp(now())}</CreDtTm>{more}</GrpHdr>"
def group(n): return f"<NbOfTxs>{n}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"
def bic(account): return "BNK%sNL2A" % "ABCDEF"[int(account[0])]
def agent(name, b): return f"<{name}><FinInstnId>{el('BICFI', b)}</FinInstnId></{name}>"
def pacs008(mid, txs):
    def one(t):
        r = t.get("routed")
        debtor = "<DbtrAcct><Id><IBAN>NL91ABNA0417164300</IBAN></Id></DbtrAcct>" if r else acct("DbtrAcct", t["from"])
        creditor = "<CdtrAcct><Id><IBAN>IE29AIBK93115212345678</IBAN></Id></CdtrAcct>" if r else acct("CdtrAcct", t["to"])
        return (f"<CdtTrfTxInf><PmtId>{el('EndToEndId', t['e2e'])}{el('TxId', t.get('txid'))}{el('UETR', t.get('uetr'))}</PmtId>"
                f'<IntrBkSttlmAmt Ccy="{t.get("ccy", "EUR")}">{eur(t["amount"])}</IntrBkSttlmAmt>{el("IntrBkSttlmDt", t.get("day"))}{el("AccptncDtTm", t.get("accepted"))}<ChrgBr>SLEV</ChrgBr>'
                f"<Dbtr><Nm>Secret {t['e2e']}</Nm></Dbtr>{debtor}{agent('DbtrAgt', r and bic(t['from']) + 'XXX')}"
                f"{agent('CdtrAgt', r and t.get('bic', bic(t['to']) + '001'))}<Cdtr><Nm>Ben</Nm></Cdtr>{creditor}{t.get('tail', '')}</CdtTrfTxInf>")
    return doc("pacs.008.001.08", f"<FIToFICstmrCdtTrf>{head(mid, group(len(txs)))}{''.join(map(one, txs))}</FIToFICstmrCdtTrf>")
def pacs002(mid, t):
    return doc("pacs.002.001.10", f"<FIToFIPmtStsRpt>{head(mid)}<TxInfAndSts>{el('OrgnlUETR', t['uetr'])}<TxSts>{t['answer']}</TxSts>"
               + ("<StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>" if t["answer"] == "RJCT" else "") + "</TxInfAndSts></FIToFIPmtStsRpt>")
def pacs004(mid, t):
    return doc("pacs.004.001.09", f"<PmtRtr>{head(mid, group(1))}<TxInf>{el('RtrId', t['id'])}{el('OrgnlUETR', t['uetr'])}"
               f'<RtrdIntrBkSttlmAmt Ccy="EUR">{eur(t["amount"])}</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>CUST</Cd></Rsn></RtrRsnInf></TxInf></PmtRtr>')
def named(t): return el("OrgnlTxId", t.get("txid")) + el("OrgnlUETR", t.get("uetr")) + el("ClrSysRef", t.get("position"))
def pacs028(mid, t): return doc("pacs.028.001.03", f"<FIToFIPmtStsReq>{head(mid)}<TxInf>{named(t)}</TxInf></FIToFIPmtStsReq>")
def assignment(mid): return f"<Assgnmt><Id>{mid}</Id><Assgnr>{agent('Agt', 'BNKANL2A')}</Assgnr><Assgne>{agent('Agt', 'BNKBNL2A')}</Assgne><CreDtTm>{stamp(now())}</CreDtTm></Assgnmt>"
def camt056(mid, t):
    return doc("camt.056.001.08", f"<FIToFIPmtCxlReq>{assignment(mid)}<Undrlyg><TxInf><CxlId>{t['id']}</CxlId>{named(t)}"
               "<CxlRsnInf><Rsn><Cd>DUPL</Cd></Rsn></CxlRsnInf></TxInf></Undrlyg></FIToFIPmtCxlReq>")
def camt029(mid, t):
    return doc("camt.029.001.09", f"<RsltnOfInvstgtn>{assignment(mid)}<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts><CxlStsId>{t['id']}</CxlStsId>"
               f"{named(t)}<TxCxlSts>RJCR</TxCxlSts></TxInfAndSts></CxlDtls></RsltnOfInvstgtn>")
def pain001(mid, rows):
    txs = "".join(f"<CdtTrfTxInf><PmtId><EndToEndId>{r['reference']}</EndToEndId></PmtId><Amt><InstdAmt Ccy=\"EUR\">{eur(int(r['amount']))}</InstdAmt></Amt>"
                  f"{acct('CdtrAcct', r['to'])}</CdtTrfTxInf>" for r in rows)
    return doc("pain.001.001.09", f"<CstmrCdtTrfInitn>{head(mid, f'<NbOfTxs>{len(rows)}</NbOfTxs><InitgPty><Nm>Ada</Nm></InitgPty>')}<PmtInf><PmtInfId>P</PmtInfId>"
               f"<PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2020-01-01</Dt></ReqdExctnDt><Dbtr><Nm>Ada</Nm></Dbtr>{acct('DbtrAcct', rows[0]['from'])}"
               f"<DbtrAgt><FinInstnId/></DbtrAgt>{txs}</PmtInf></CstmrCdtTrfInitn>")


class Load:
    def __init__(self, folder, p):
        self.folder, self.p, self.c = folder, p, json.load(open(folder + "/config.json"))
        self.gws = [g for g in self.c["gateways"] if g["p"] == p]
        self.full = [g for g in self.gws if not g["horizon"]]
        self.iso = [g for g in self.gws if not g["horizon"] or g["undated"]]
        self.out, self.lock, self.n = open(f"{folder}/calls-{p}.jsonl", "w"), threading.Lock(), itertools.count(1)
        self.r = random.Random(self.c["seed"] * 100 + p)
        self.sent, self.isos, self.events, self.refs, self.uetrs = [], [], [], ["none"], []
        self.messages = []
        self.seen, self.began, self.slots, self.end = 0, now(), threading.Semaphore(60), now() + self.c["seconds"] + 200

    def write(self, **line):
        text = json.dumps(line, separators=(",", ":"))
        with self.lock:
            self.out.write(text + "\n"); self.out.flush()
    def stopped(self): return now() > self.end or os.path.exists(self.folder + "/stop")
    def quiet(self): return now() > self.end or os.path.exists(self.folder + "/quiet")
    def name(self, letter): return f"{letter}{self.p}-{next(self.n)}"
    def number(self): return self.r.randrange(12) if self.r.random() < .9 else self.c["accounts"] + self.r.randrange(8)  # those are opened during the run
    def own(self): return f"{self.p}:{self.number()}"
    def other(self, than):
        while (a := f"{self.r.randrange(self.c['processors'])}:{self.number()}") == than: pass
        return a
    def key(self, dated): return v7() if dated else self.r.choice([v7, lambda: str(uuid.uuid4()), lambda: str(next(self.n))])()
    def recent(self, items): return self.r.choice(items[-30:] if self.r.random() < .6 else items)

    def call(self, g, path, body=None, tag=None, timeout=9, **meta):
        t0, c = now(), http.client.HTTPConnection(urlsplit(g["url"]).netloc, timeout=timeout)
        try:
            c.request("GET" if body is None else "POST", path, json.dumps(body) if isinstance(body, dict) else body, {"Authorization": "Bearer " + g["token"]})
            r = c.getresponse()
            st, text, hdr = r.status, r.read().decode(), {k: v for k, v in r.headers.items() if k.startswith(("Tidewater", "Link", "Retry", "X-Req"))}
        except (OSError, http.client.HTTPException) as e:
            st, text, hdr = -1 if isinstance(e, ConnectionRefusedError) else 0, "", {}
        finally:
            c.close()
        answer = json.loads(text) if text[:1] == "{" else text
        if st == -1:
            time.sleep(.05)  # nothing was sent
        else:
            self.write(k="call", tag=tag, g=g["name"], p=self.p, path=path, body=body if isinstance(body, dict) else None, t0=t0, t1=now(), st=st, hdr=hdr, a=answer, **meta)
        return st, answer, hdr

    def aside(self, work, *args):
        def run():
            try: work(*args)
            except Exception: self.write(k="mistake", what=traceback.format_exc())
            finally: self.slots.release()
        if self.slots.acquire(blocking=False):
            threading.Thread(target=run, daemon=True).start()

    def submit(self, kind, items, tries=60, where=None):
        """Sends the same until it is final. A few requests are sent only once, to show what a refusal leaves behind."""
        for _ in range(tries):
            query = "?wait=" + self.r.choice(["0s", "60ms", "2s", "4s", "4s"]) + self.r.choice([""] * 8 + ["&receipts=each", "&receipts=shared"])
            st, a, _ = self.call(self.r.choice(where or self.gws), f"/v1/{kind}{query}", {kind: items}, "submit")
            if st == 200:
                self.seen = max([self.seen] + [r.get("position", 0) for r in a["results"]])
            if st == 200 and all(r["status"] != "pending" for r in a["results"]) or 400 <= st < 500 and st != 429 and a["code"] != "undated_key" or self.stopped():
                return
            time.sleep(.15)

    def payer(self):
        r, items, dated = self.r, [], self.r.random() < .7
        for _ in range(r.choice([1, 1, 2, 5])):
            length = r.choice([1] * 6 + [2, 4])
            for i in range(length):
                source = self.own()
                t = {"key": self.key(dated), "from": source, "to": self.other(source), "amount": str(r.choice([r.randint(1, 900)] * 12 + [r.randint(1, 60000)] * 3 + [10**9]))}
                if r.random() < .02: t["to"] = r.choice(["1:999999", "65535:0"])
                if r.random() < .3: t["hold_until"], t["reference"] = stamp(now() + r.choice([.2, 2, 5, 45])), self.name("h")
                elif r.random() < .6: t["reference"] = r.choice([self.name("r"), "Shared %d" % r.randrange(40), "shared 1"])
                if r.random() < .3: t["memo"] = (b"MEMO" + os.urandom(r.choice([1, 20, 300]))).hex()
                if "memo" in t and r.random() < .15: t["raw_memo"] = True
                if r.random() < .2: t["deadline"] = stamp(now() + r.choice([-1, .1, 1, 60]))
                if i + 1 < length: t["linked"] = True
                items.append(t)
                if "reference" in t: self.refs.append(t["reference"])
        if r.random() < .15:
            return self.aside(self.submit, "transfers", items, 1)
        self.sent.append(("transfers", items))
        for _ in range(r.choice([1, 1, 2])): self.aside(self.submit, "transfers", items)

    def repeater(self):
        if not self.sent: return
        r, (kind, items) = self.r, self.recent(self.sent)
        if r.random() < .4:
            key = r.choice(items)["key"]
            return self.call(r.choice(self.gws), f"/v1/transfers/{key}{r.choice(['', '', '/receipt'])}?wait=2s", tag="lookup", key=key)
        if r.random() < .35 and kind in ("transfers", "resolutions") and not any("returns" in t for t in items):
            items = [dict(t) for t in items]
            t = r.choice(items)
            t.update(r.choice([{"memo": (b"MEMO" + os.urandom(max(1, len(t.get("memo", "")) // 2 - 4))).hex()}, {"reference": self.name("x")},
                               {"deadline": stamp(now() + 99)}] + [{"key": v7()}] * (len(items) > 1)))
        self.aside(self.submit, kind, items, 2)

    def admin(self):
        r = self.r
        if r.random() < .5:
            a = f"{self.p}:11"
            self.submit("freezes", [{"key": v7(), "account": a, "frozen": r.random() < .4}])
        elif r.random() < .6:
            items = [{"key": v7(), "profile": self.name("profile")}]
            self.sent.append(("accounts", items)); self.submit("accounts", items)
        else:
            self.call(r.choice(self.gws), f"/v1/accounts/{self.own()}/proof?wait=3s", tag="proof")
        self.call(r.choice(self.gws), f"/v1/accounts/{self.p}:{self.c['accounts'] + r.randrange(8)}/profile?wait=2s", tag="profile")

    def authority(self):
        r = self.r
        kind, item = r.choice([("issues", {"to": self.other(""), "amount": str(r.randint(1, 9000))}), ("redemptions", {"amount": str(r.randint(1, 300))}),
                               ("embargoes", {"account": f"{r.randrange(2)}:10", "frozen": r.random() < .4})])
        self.submit(kind, [{"key": v7(), **item}], 10)
        self.call(self.gws[0], "/v1/settlement?wait=2s" + self.period("from", "to"), tag="settlement")
        self.call(self.gws[0], "/v1/net-positions?wait=2s" + self.period("from", "to"), tag="net")
        self.call(self.gws[0], "/v1/accounts/65535:0/statement?wait=2s" + self.period("since", "before"), tag="statement")

    def react(self, e):
        r = self.r
        if not e["to"].startswith(f"{self.p}:") or self.quiet(): return
        ref = e.get("reference", "")
        if e["outcome"] == "held" and (ref[:1] == "h" and r.random() < .85 or r.random() < .08):
            def answer():
                time.sleep(r.choice([0, 0, 0, 1.8, 1.8, 4.9] + [30] * (r.random() < .2)))
                t, whole = {"key": self.key(r.random() < .7), "hold": e["position"], "action": r.choice(["accept"] * 3 + ["refuse"])}, int(e["amount"])
                if t["action"] == "accept" and r.random() < .6: t["amount"] = str(r.choice([r.randint(1, whole)] * 4 + [whole, whole + 1]))
                if r.random() < .4: t["memo"] = (b"MEMO" + os.urandom(9)).hex()
                if r.random() < .2: t["reference"] = self.name("a")
                self.sent.append(("resolutions", [t])); self.submit("resolutions", [t])
            for _ in range(r.choice([1, 1, 2])): self.aside(answer)
        elif e["outcome"] == "posted" and r.random() < .07:
            e = e if r.random() < .6 else r.choice(self.events)
            if e["to"].startswith(f"{self.p}:") and e["kind"] != "issue":
                for _ in range(r.choice([1, 2, 3])):
                    t = {"key": v7(), "from": e["to"], "to": e["from"], "amount": str(r.randint(1, int(e["amount"]) + 1)), "returns": e["position"]}
                    if r.random() < .3: t["memo"] = (b"MEMO" + os.urandom(9)).hex()
                    items = [t] + [{"key": v7(), "from": e["to"], "to": e["from"], "amount": "1"}] * (r.random() < .3)
                    if len(items) > 1 and r.random() < .5: t["linked"] = True
                    if r.random() < .3: self.aside(self.submit, "transfers", items, 1)
                    else: self.sent.append(("transfers", items)); self.aside(self.submit, "transfers", items)

    def stream(self, after, react):
        g, got, t0 = self.r.choice(self.gws), [], now()
        c, st = http.client.HTTPConnection(urlsplit(g["url"]).netloc, timeout=3), 0
        by_header = self.r.random() < .3
        try:
            c.request("GET", "/v1/events" + ("" if by_header else f"?after={after}"), None, {"Authorization": "Bearer " + g["token"], **({"Last-Event-ID": str(after)} if by_header else {})})
            r = c.getresponse(); st = r.status
            while st == 200 and now() < t0 + 4 and (react or len(got) < 150) and (line := r.readline()).endswith(b"\n"):
                if line.startswith(b"data: "):
                    got.append(json.loads(line[6:]))
                    if react: self.events.append(got[-1]); self.react(got[-1])
        except (OSError, http.client.HTTPException): pass
        finally: c.close()
        if st: self.write(k="call", tag="stream", g=g["name"], p=self.p, after=after, t0=t0, t1=now(), st=st, a=got, main=react, path="/v1/events", hdr={})
        return got[-1]["position"] if got else after

    def follower(self, at=[0]): at[0] = self.stream(at[0], True)

    def message(self, family, text, txs, tries=40):
        if tries > 1: self.messages.append((family, text, txs))
        for _ in range(tries):
            st, a, _ = self.call(self.r.choice(self.iso), "/v1/iso20022/messages?wait=" + self.r.choice(["0s", "100ms", "3s", "3s"]), text, "iso", family=family, txs=txs)
            if st == 200 and "PDNG" not in texts(a, "TxSts") or st == 400 or self.stopped(): return
            time.sleep(.2)

    def iso_payer(self):
        r = self.r
        if self.events and r.random() < .15 and (e := self.recent(self.events))["kind"] == "transfer" and e["amount"] != "0":
            self.aside(self.message, "028", pacs028(self.name("M"), t := {"position": e["position"]}), [t], 1)
        if self.isos and r.random() < .45:
            text, txs = self.recent(self.isos)
            t = r.choice(txs)
            names = r.choice([{k: t[k]} for k in ("uetr", "txid") if k in t] or [None])
            what = r.random()
            if what < .25 or not names: return self.aside(self.message, "008", text, txs, 2)
            if what < .4:  # another payment under a used identifier
                u = {"from": t["from"], "to": t["to"], "amount": t["amount"], "e2e": self.name("i"), **r.choice([{}, {"uetr": str(uuid.uuid4())}, {"txid": self.name("T")}]), **names}
                return self.aside(self.message, "008", pacs008(self.name("M"), [u]), [u])
            if what < .8: return self.aside(self.message, "028", pacs028(self.name("M"), names), [names], 1)
            u = {**names, "id": self.name("C")}
            text = camt056(self.name("M"), u)
            for delay in (0, r.choice([0, 1, 8])): self.aside(lambda d: (time.sleep(d), self.message("056", text, [u])), delay)
            return
        txs = []
        for _ in range(r.choice([1, 1, 3])):
            source = self.own()
            t = {"from": source, "to": self.other(source), "amount": r.choice([r.randint(1, 900)] * 12 + [10**9]), "e2e": self.name("i")}
            if r.random() < .7: t["uetr"] = str(uuid.uuid4()) if r.random() < .85 else str(uuid.UUID(int=int(now() / 2), version=4))  # other payers use that one too
            if r.random() < .6: t["txid"] = self.name("T")
            if r.random() < .2: t["accepted"] = stamp(now() - r.choice([1, self.c["limit"] - .2, 30]))
            if r.random() < .15 and t["to"][0] != source[0]: t.update({"routed": True, "from": f"{self.p}:9", "to": t["to"][0] + ":9"})
            if r.random() < .08:
                t.update(r.choice([{"ccy": "USD", "fault": "AM03"}, {"day": "2200-01-01", "fault": "DT01"}, {"tail": "<SplmtryData><Envlp/></SplmtryData>", "fault": "FF01"}]
                                  + [{"bic": "NOBODY2A", "fault": "AC01"}] * 3 * ("routed" in t)))
            txs.append(t); self.refs.append(t["e2e"])
            if "uetr" in t: self.uetrs.append(t["uetr"])
        text = pacs008(self.name("M"), txs)
        if r.random() < .2: return self.aside(self.message, "008", text, txs, 1)
        self.isos.append((text, txs))
        for _ in range(r.choice([1, 1, 2])): self.aside(self.message, "008", text, txs)

    def iso_payee(self, at=["0"]):
        r = self.r
        st, a, hdr = self.call(r.choice(self.iso), f"/v1/iso20022/messages?cursor={at[0]}&wait=1s", tag="deliver", timeout=2.5, cursor=at[0])
        if st not in (200, 204): return time.sleep(.02)
        at[0] = hdr["Tidewater-Cursor"]
        if st == 204 or self.quiet(): return
        position = int(hdr["Tidewater-Position"])
        if "camt.056" in a[:200]:
            t = {"uetr": texts(a, "OrgnlUETR")[0], "id": self.name("S"), "payment": int(texts(a, "OrgnlClrSysRef")[0])}
            text = camt029(self.name("M"), t)
            for _ in range(2): self.aside(self.message, "029", text, [t])
        elif "pacs.008" in a[:200]:
            uetr, amount = texts(a, "UETR")[0], int(texts(a, "IntrBkSttlmAmt")[0].replace(".", ""))
            if r.random() < .1: self.uetrs.append(uetr)
            if texts(a, "EndToEndId")[0][0] == "i" and r.random() < .9:
                for _ in range(r.choice([1, 1, 2])):
                    t = {"uetr": uetr, "payment": position, "answer": r.choice(["ACSP"] * 4 + ["RJCT"])}
                    self.aside(self.message, "002", pacs002(self.name("M"), t), [t])
            if r.random() < .05:
                for part in {r.randint(1, amount + 1) for _ in range(2)}:
                    t = {"uetr": uetr, "payment": position, "amount": part, "id": self.name("R")}
                    text = pacs004(self.name("M"), t)
                    for delay in (0, r.choice([0, 3])): self.aside(lambda d, text, t: (time.sleep(d), self.message("004", text, [t], 15)), delay, text, t)

    def period(self, a, b):
        r, times = self.r, []
        for _ in range(2):
            times.append(self.recent(self.events)["time"] if self.events and r.random() < .5 else stamp(r.choice([r.uniform(self.began, now()), now() + r.uniform(-3, 1)])))
        times.sort(key=lambda t: t.rstrip("Z").ljust(29, "0"))
        return "".join(f"&{n}={t}" for n, t in zip((a, b), times) if r.random() < .75 and times[0] != times[1])

    def reader(self):
        r = self.r
        g, floor = r.choice(self.gws), "?wait=2s" + (f"&min_position={self.seen}" if r.random() < .3 else "")
        after = f"&after={self.recent(self.events)['position']}" if self.events and r.random() < .7 else ""
        some = f"&first={self.p}:{r.randrange(6)}&last={self.p}:{r.randrange(6, 60)}" * r.randrange(2)
        tag = r.choice("balances accounts totals holds statement whole net net search search uetr receipts camt stream after status".split())
        if tag == "stream": return self.stream(self.recent(self.events)["position"] if self.events else 0, False)
        if tag == "camt":
            path, chain = f"/v1/iso20022/statements/{self.own()}", self.name("s")
            query = "?wait=2s&limit=%d" % r.choice([3, 20]) + self.period("since", "before")
            for _ in range(3):
                st, a, hdr = self.call(r.choice(self.gws), path + query, tag=tag, timeout=3, chain=chain)
                if "Link" not in hdr: return
                query = hdr["Link"][1:hdr["Link"].index(">")]
            return
        path = {"balances": lambda: f"/v1/balances{floor}&accounts={self.own()},{self.p}:10,{self.p}:11",
                "accounts": lambda: f"/v1/accounts{floor}{some}&limit={r.choice([3, 100])}" + "&below=90000" * r.randrange(2),
                "totals": lambda: "/v1/position" + floor, "holds": lambda: f"/v1/holds{floor}&limit={r.choice([3, 1000])}", "status": lambda: "/v1/status",
                "statement": lambda: f"/v1/accounts/{self.own()}/statement{floor}{after}&limit={r.choice([2, 30])}" + self.period("since", "before"),
                "whole": lambda: f"/v1/statement{floor}{after}{some}&limit={r.choice([2, 60])}" + self.period("since", "before"),
                "net": lambda: "/v1/net-positions" + floor + self.period("from", "to"),
                "search": lambda: f"/v1/transfers{floor}{after}&limit={r.choice([1, 20])}&reference={quote(self.recent(self.refs))}",
                "uetr": lambda: f"/v1/transfers{floor}{after * r.randrange(2)}&limit={r.choice([1, 20])}&uetr={self.recent(self.uetrs or [str(uuid.uuid4())])}",
                "after": lambda: "/v1/iso20022/messages?wait=1s" + after,
                "receipts": lambda: "/v1/receipts?wait=2s&receipts=%s&positions=%s" % (r.choice(["each", "shared"]), ",".join(
                    str(self.recent(self.events)["position"] + (r.random() < .1)) for _ in range(2)) if self.events else "1")}[tag]()
        self.call(g, path, tag=tag, timeout=5)

    def watcher(self, at=[0]):
        st, a, _ = self.call(self.r.choice(self.gws), f"/v1/low-balances?below=70000&after={at[0]}&wait=1s", tag="low", timeout=4)
        if st == 200: at[0] = a["next_after"]

    def pager(self, at=[0]):
        """Reads the whole statement page after page, so that a gateway's kept balances are used."""
        g = self.r.choice(self.gws)
        for _ in range(4):
            st, a, _ = self.call(g, f"/v1/statement?wait=2s&limit=25&after={at[0]}", tag="whole", timeout=4)
            if st != 200: return
            at[0] = a["next_after"] if a["more"] else a["next_after"] * 3 // 4

    def filer(self):
        r, name, source, xml = self.r, self.name("file"), self.own(), self.r.random() < .4
        rows = [{"key": None if xml else v7(), "from": source, "to": self.other(source), "amount": str(r.choice([r.randint(1, 50)] * 40 + [10**9])), "reference": self.name("f")} for _ in range(15)]
        path = f"{self.folder}/files/{name}"
        open(path, "w").write(pain001(name, rows) if xml else "key,from,to,amount,reference\n" + "".join(",".join(x.values()) + "\n" for x in rows))
        for attempt in range(3):
            where, t0, results = r.sample(self.iso if xml else self.gws, 1 + (len(self.iso) > 1 and r.random() < .7)), now(), f"{path}.{attempt}.csv"
            child = subprocess.Popen([self.c["binary"], "pay", path, "--url", ",".join(g["url"] for g in where), "--token", where[0]["token"], "--batch", "4", "--wait", "5s",
                                      "--json", "--results", results], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            try: out, err = child.communicate(timeout=r.choice([.15, .3, 25]) if attempt == 0 else 25)
            except subprocess.TimeoutExpired:
                child.send_signal(r.choice([signal.SIGKILL, signal.SIGINT])); out, err = child.communicate()
            self.write(k="file", p=self.p, g=[g["name"] for g in where], rows=rows, t0=t0, t1=now(), code=child.returncode, out=out, err=err[-300:], results=open(results).read() if os.path.exists(results) else None)
            if self.stopped(): return

    def last_word(self):
        """Once all is quiet, requests of the whole run are sent again. Each must now get a final answer."""
        if not self.quiet() or now() < os.path.getmtime(self.folder + "/quiet") + self.c["limit"] + 1: return time.sleep(.5)
        kind, items = self.r.choice(self.sent)
        self.call(self.r.choice(self.gws), f"/v1/{kind}?wait=8s" + self.r.choice(["", "", "&receipts=shared"]), {kind: items}, "submit", 15, last=True)
        family, text, txs = self.r.choice(self.messages)
        if family != "004" or any(e.get("hold") == txs[0]["payment"] or e["position"] == txs[0]["payment"] and e["outcome"] == "posted" for e in self.events):
            self.call(self.r.choice(self.iso), "/v1/iso20022/messages?wait=10s", text, "iso", 15, family=family, txs=txs, last=True)

    def run(self):
        def loop(work, pause, always):
            while not (self.stopped() if always else self.quiet()):
                try: work()
                except Exception: self.write(k="mistake", what=traceback.format_exc()); time.sleep(1)
                time.sleep(pause / self.c["pace"] * self.r.uniform(.5, 1.5))
        plan = [(self.authority, .7, 0)] if self.p == 65535 else [
            (self.payer, .25, 0), (self.repeater, .2, 0), (self.admin, 1.5, 0), (self.iso_payer, .25, 0), (self.filer, 4, 0), (self.follower, .02, 1),
            (self.iso_payee, 0, 1), (self.watcher, .1, 1), (self.pager, 1, 0)] + [(self.reader, .15, 0)] * 3 + [(self.last_word, .02, 1)] * 4
        threads = [threading.Thread(target=loop, args=x, daemon=True) for x in plan]
        [t.start() for t in threads]; [t.join() for t in threads]
        with self.lock: os._exit(0)


if __name__ == "__main__":
    Load(sys.argv[1], int(sys.argv[2])).run()
