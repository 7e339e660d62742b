"""Shared by the scripts in this folder: three banks on four validators, and their messages. All names and numbers are made up."""
import html, json, os, queue, re, shutil, signal, socket, subprocess, sys, tempfile, time, traceback, uuid

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.realpath(__file__)), ".."))
import net
from net import BINARY, background, cannot, document, now, texts, until, verdict

CONTROL = "--control" in sys.argv
BICS = ["HARBNL2A", "QUAYIE2D", "DOCKDE2F"]


def _unjudged(*error):
    traceback.print_exception(*error)
    print("could not be judged:", repr(error[1]), flush=True)
    os._exit(3)


sys.excepthook = _unjudged


class Banks(net.Network):
    """Processors 0 to 2 have 1,000 accounts of 1000.00 each. directory.csv lists account 90 of each."""

    def __init__(self, *genesis_flags, currency="EUR:2", balance="100000"):
        self.dir, self.processes, self.validators = tempfile.mkdtemp(prefix="tw-"), [], {}
        self.ports, self.status_ports = [net.free_port() for _ in range(4)], [net.free_port() for _ in range(4)]
        for i in range(4):
            name = "p%d" % i
            os.mkdir(self.path(name))
            self.run("keygen", "operator", name, cwd=name)
            self.run("keygen", "validator", "v", "--region", "r%d" % i, "--address", "127.0.0.1:%d" % self.ports[i], cwd=name)
            if i < 3:
                self.run("keygen", "processor", name, "--accounts", "1000", "--opening-balance", balance, cwd=name)
        os.mkdir(self.path("ca"))
        self.run("keygen", "authority", "clearing", cwd="ca")
        self.run("keygen", "auditor", "supervisor", cwd="ca")
        self.run("genesis", "assemble", "--name", "trial", "--currency", currency, "--committees", "1", "--committee-size", "4",
                 *genesis_flags, *[d + "/descriptor.json" for d in ("p0", "p1", "p2", "p3", "ca")])
        for i in range(4):
            self.run("configure", "--key", "p%d/validator-v.key" % i, "--data-dir", "data%d" % i,
                     "--http", "127.0.0.1:%d" % self.status_ports[i], "--out", "v%d.toml" % i)
            "c7b185c" in os.environ.get("FOUNDER", "") or self.run("node", "create", "--config", "v%d.toml" % i)
        self.write("directory.csv", "bic,account\n" + "".join("%s,%d:90\n" % (bic, p) for p, bic in enumerate(BICS)))

    def write(self, name, text):
        with open(self.path(name), "w") as f:
            f.write(text)
        return self.path(name)

    def bank(self, processor, *flags, **more):
        return self.gateway(processor, "--directory", "directory.csv", *flags, **more)

    def cli(self, g, *args):
        return subprocess.run([BINARY, *args, "--url", g.url, "--token", g.token], cwd=self.dir, capture_output=True, text=True)

    def enact(self, g, *changes):
        """Has three operators approve an amendment, and submits it through a gateway."""
        tag = uuid.uuid4().hex[:6]
        self.run("amend", "propose", "--genesis", "genesis.json", "--status", "http://127.0.0.1:%d" % self.status_ports[0], *changes,
                 "--out", tag + ".json")
        for i in range(3):
            self.run("amend", "approve", tag + ".json", "--genesis", "genesis.json", "--key", "p%d/operator.key" % i,
                     "--out", "%s-%d.json" % (tag, i))
        return self.run("amend", "submit", tag + ".json", *["%s-%d.json" % (tag, i) for i in range(3)], "--genesis", "genesis.json",
                        "--url", g.url, "--token", g.token)

    def rekey(self, processor, through):
        """Replaces a processor's key by an amendment. Returns the new key's file."""
        folder = "new-" + uuid.uuid4().hex[:6]
        self.run("keygen", "processor", "p%d" % processor, "--genesis", "genesis.json", "--dir", folder)
        self.enact(through, "--rekey-processor", folder + "/descriptor.json")
        return "%s/processor-p%d.key" % (folder, processor)


def set_flag(g, flag, value):
    g.args[g.args.index(flag) + 1] = value


def fresh():
    return str(uuid.uuid4())


def dated_key():
    """A version 7 UUID."""
    raw = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10))
    raw[6], raw[8] = 0x70 | raw[6] & 15, 0x80 | raw[8] & 63
    return str(uuid.UUID(bytes=bytes(raw)))


def iban(n):
    body = "TEST%010d" % n
    return "NL%02d%s" % (98 - int("".join(str(int(c, 36)) for c in body + "NL00")) % 97, body)


def el(path, text):
    if text is None:
        return ""
    for name in reversed(path.split("/")):
        text = "<%s>%s</%s>" % (name, text, name)
    return text


def account(name, value):
    return "" if value is None else el(name + ("/Id/Othr/Id" if ":" in value else "/Id/IBAN"), value)


def agent(name, bic):
    return el(name + "/FinInstnId", el("BICFI", bic))


def money(name, units):
    return "" if units is None else '<%s Ccy="EUR">%d.%02d</%s>' % (name, units // 100, units % 100, name)


def stamp():
    return el("CreDtTm", now().isoformat(timespec="seconds"))


def header(msg=None, count=None):
    return el("GrpHdr", el("MsgId", msg or uuid.uuid4().hex) + stamp()
              + (el("NbOfTxs", count) + el("SttlmInf/SttlmMtd", "CLRG") if count else ""))


def tx(source, to, units, uetr=None, txid=None, e2e="NOTPROVIDED", from_bic=None, to_bic=None, through=None, tail=""):
    return el("CdtTrfTxInf", el("PmtId", el("EndToEndId", e2e) + el("TxId", txid) + el("UETR", uetr)) + money("IntrBkSttlmAmt", units)
              + el("ChrgBr", "SLEV") + el("Dbtr/Nm", "Ada Example") + account("DbtrAcct", source) + agent("DbtrAgt", from_bic)
              + agent("CdtrAgt", to_bic) + account("CdtrAgtAcct", through) + el("Cdtr/Nm", "Ben Example") + account("CdtrAcct", to) + tail)


def pacs008(*transactions, msg=None):
    return document("pacs.008.001.08", el("FIToFICstmrCdtTrf", header(msg, len(transactions)) + "".join(transactions)))


def named(uetr=None, txid=None, position=None):
    return el("OrgnlTxId", txid) + el("OrgnlUETR", uetr) + el("OrgnlClrSysRef", position)


def pacs002(name, status="ACSP", more=""):
    return document("pacs.002.001.10", el("FIToFIPmtStsRpt", header() + el("TxInfAndSts", name + el("TxSts", status) + more)))


def given_back(rtrid, name, units):
    return el("TxInf", el("RtrId", rtrid) + name + money("RtrdIntrBkSttlmAmt", units) + el("RtrRsnInf/Rsn/Cd", "CUST"))


def returns(*transactions):
    return document("pacs.004.001.09", el("PmtRtr", header(count=len(transactions)) + "".join(transactions)))


def pacs004(rtrid, name, units):
    return returns(given_back(rtrid, name, units))


def pacs028(name):
    return document("pacs.028.001.03", el("FIToFIPmtStsReq", header() + el("TxInf", name.replace("OrgnlClrSysRef", "ClrSysRef"))))


def assignment():
    return el("Assgnmt", el("Id", uuid.uuid4().hex) + el("Assgnr", agent("Agt", BICS[0])) + el("Assgne", agent("Agt", BICS[1])) + stamp())


def camt056(cxlid, name):
    return document("camt.056.001.08", el("FIToFIPmtCxlReq", assignment() + el("Undrlyg/TxInf", el("CxlId", cxlid) + name
                    + el("CxlRsnInf/Rsn/Cd", "DUPL"))))


def camt029(stsid, name, status="RJCR"):
    return document("camt.029.001.09", el("RsltnOfInvstgtn", assignment() + el("Sts/Conf", status)
                    + el("CxlDtls/TxInfAndSts", el("CxlStsId", stsid) + name)))


def initiated(to, units, e2e, uetr=None, to_bic=None):
    return el("CdtTrfTxInf", el("PmtId", el("EndToEndId", e2e) + el("UETR", uetr)) + el("Amt", money("InstdAmt", units))
              + (agent("CdtrAgt", to_bic) if to_bic else "") + el("Cdtr/Nm", "Ben Example") + account("CdtrAcct", to))


def pain001(msg, debtor, source, *transactions, from_bic=None, when=None):
    return document("pain.001.001.09", el("CstmrCdtTrfInitn", el("GrpHdr", el("MsgId", msg) + stamp() + el("NbOfTxs", len(transactions))
                    + el("InitgPty/Nm", debtor)) + el("PmtInf", el("PmtInfId", "P1") + el("PmtMtd", "TRF")
                    + el("ReqdExctnDt", when or el("Dt", "2026-03-02")) + el("Dbtr/Nm", debtor) + account("DbtrAcct", source)
                    + agent("DbtrAgt", from_bic) + "".join(transactions))))


class Status:
    """One status of a report, or a call that got none."""

    def __init__(self, text, http=200):
        self.text, self.http = text, http
        self.status = (texts(text, "TxSts") or ["HTTP %d" % http])[0]
        self.code = (texts(text, "Cd") or [""])[0]
        self.position = int((texts(text, "ClrSysRef") or [0])[0])
        self.why = html.unescape("".join(texts(text, "AddtlInf"))) if http == 200 else text

    def __str__(self):
        return (self.status + " " + self.code).strip()

    def __repr__(self):
        return "%s @%d %s" % (self, self.position, self.why)


def send_all(g, message, wait="20s", **more):
    http, _, text = g.call("/v1/iso20022/messages?wait=" + wait, message, **more)
    return [Status(part) for part in re.findall(r"<TxInfAndSts>.*?</TxInfAndSts>", text, re.S)] or [Status(text, http)]


def send(g, message, wait="20s", **more):
    return send_all(g, message, wait, **more)[0]


def fetch(g, cursor, wait="5s", by="cursor", **more):
    """Returns the HTTP status, the next cursor, the position and the message."""
    http, headers, text = g.call("/v1/iso20022/messages?%s=%s&wait=%s" % (by, cursor, wait), **more)
    if http not in (200, 204):
        return http, cursor, 0, text
    return http, headers["Tidewater-Cursor"], int(headers["Tidewater-Position"]), text


def family(message):
    return (re.findall(r"xsd:([a-z]{4}\.\d{3})", message) or [""])[0]


def hold(payer, message):
    """Sends a payment until its hold is logged, and returns its position."""
    for _ in range(30):
        s = send(payer, message, "500ms")
        if s.position:
            return s.position
    cannot("a payment was not logged: %r" % s)


def settle(payer, payee, message):
    """Has a payment accepted, and returns its position."""
    position = hold(payer, message)
    s = send(payee, pacs002(named(position=position)))
    return position if s.status == "ACSC" else cannot("a payment was not settled: %r" % s)


def resolve(g, position, action, **more):
    return g.json("/v1/resolutions", {"resolutions": [{"key": dated_key(), "hold": position, "action": action, **more}]})["results"][0]


SHORT_HORIZON = ("--horizon", "5s", "--keep-undated", "--save-records", "1000")


def pass_horizon(position, payer, *gateways):
    """Has bank 0 pay bank 1 until some gateways have forgotten a position."""
    def forgotten():
        payer.call("/v1/transfers", {"transfers": [{"key": dated_key(), "from": "0:9", "to": "1:9", "amount": "1"} for _ in range(400)]})
        return all(g.json("/v1/status").get("horizon_position", 0) > position for g in gateways)

    if until(forgotten, 90) is None:
        cannot("the horizon did not pass position %d" % position)


class Link:
    """Carries the connections of a gateway that has its flags, with a delay each way. While it is down, it closes them."""

    def __init__(self, n, delay=0):
        self.up, self.open, self.flags, self.delay = True, [], [], delay
        for i, port in enumerate(n.ports):
            other = net.free_port()
            number = int(re.findall(r"^id = (\d+)", n.read("v%d.toml" % i), re.M)[0])
            self.flags += ["--address", "%d=127.0.0.1:%d" % (number, other)]
            background(self.serve, socket.create_server(("127.0.0.1", other)), port)

    def serve(self, listener, port):
        while True:
            near = listener.accept()[0]
            try:
                if not self.up:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", port))
            except OSError:
                near.close()
                continue
            self.open += [(port, near), (port, far)]
            background(self.copy, near, far), background(self.copy, far, near)

    def copy(self, source, to):
        late = queue.SimpleQueue()
        background(self.deliver, late, to)
        try:
            source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                late.put((time.monotonic() + self.delay, data))
        except OSError:
            pass
        late.put(None)

    def deliver(self, late, to):
        try:
            for due, data in iter(late.get, None):
                time.sleep(max(0, due - time.monotonic()))
                to.sendall(data)
        except OSError:
            pass
        self.end(to)

    def end(self, s):
        try:
            s.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def cut(self):
        self.up = False
        while self.open:
            self.end(self.open.pop()[1])

    def reset(self, port):
        """Closes the connections to one validator. New ones can be made at once."""
        for to, s in list(self.open):
            if to == port:
                self.end(s)
