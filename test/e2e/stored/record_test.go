package stored

import (
	"archive/zip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

var (
	release = flag.String("record", "", "the name of a release whose fixtures to add")
	program = flag.String("program", "", "that release's tidewater")
)

const (
	openingBalance, usualAmount = 100_000, 25
	firstKey, finalKey          = 1, keysBelow - 1
)

func recordAll(t *testing.T) {
	brisk := []string{"--epoch", "3s", "--checkpoint-epochs", "1"}
	record(t, "clean", append(brisk, "--committees", "2"), func(r *recording) { r.awaitEpoch(3) }, (*recording).stop)
	record(t, "pruned", brisk, (*recording).prune, (*recording).stop)
	record(t, "amended", brisk, (*recording).amend, (*recording).stop)
	record(t, "killed", nil, func(*recording) {}, (*recording).losePower)
	record(t, "coded", append(brisk, "--committees", "4", "--keep", "1s"), (*recording).drop, (*recording).stop)
	record(t, "restarted", brisk, (*recording).restartByOrder, (*recording).stop)
	record(t, "rare-files", brisk, (*recording).leaveRareFiles, (*recording).stop)
	record(t, "all-files-founded", brisk, (*recording).leaveSideFiles, (*recording).stop)
	record(t, "all-files-switched", append(brisk, "--protocol", fmt.Sprint(ledger.LatestProtocol-1)), (*recording).switchProtocol, (*recording).stop)
}

// recording is a network of the release, and the notes on it so far.
type recording struct {
	*e2e.Network
	t     *testing.T
	noted notes
}

func record(t *testing.T, name string, flags []string, middle, end func(*recording)) {
	archive := filepath.Join("testdata", *release, name+".zip")
	if _, err := os.Stat(archive); err != nil {
		t.Run(name, func(t *testing.T) { recordIn(t, archive, flags, middle, end) })
	}
}

func recordIn(t *testing.T, archive string, flags []string, middle, end func(*recording)) {
	t.Parallel()
	shape := []string{"--committees", "1", "--committee-size", "4", "--processors", "2", "--accounts", "200", "--profile-bytes", "16"}
	r := &recording{t: t, Network: e2e.StartProgram(t, *program, append(shape, flags...)...)}
	check(t, os.Mkdir(kept(r.Dir, ""), 0o700))
	r.pay()
	r.payByMessage()
	r.keep("first-receipt.json", fmt.Sprintf("/v1/transfers/%d/receipt", firstKey))
	middle(r)
	r.hold(20, time.Minute)
	r.hold(21, 30*24*time.Hour)
	r.readBack()
	audit := append(exportFlags(kept(r.Dir, "")), "--json", "--dir", string(r.Dir), "--state", kept(r.Dir, "audit"))
	r.run("audit", audit...).JSON(t, &r.noted.Audit)
	r.noted.Transfers = r.noted.Audit.Transfers + 1
	r.note(transfers(transfer(finalKey, "0:9", "1:9", "")))
	r.keep("last-receipt.json", fmt.Sprintf("/v1/transfers/%d/receipt", finalKey))
	end(r)
	r.pack(archive)
}

func (r *recording) run(command string, args ...string) e2e.Result {
	r.t.Helper()
	return e2e.GoProgram(r.t, *program, append(strings.Fields(command), args...)...)().Must(r.t)
}

// note makes a call, and keeps its answer but for some fields that move with the log.
func (r *recording) note(x exchange, moving ...string) {
	check(r.t, json.Unmarshal(ask(r.t, r.Network, x), &x.Answer))
	for _, name := range moving {
		delete(x.Answer.(map[string]any), name)
	}
	r.noted.Exchanges = append(r.noted.Exchanges, x)
}

func (r *recording) keep(name, path string) {
	check(r.t, os.WriteFile(kept(r.Dir, name), ask(r.t, r.Network, exchange{Path: path}), 0o600))
}

func transfer(key int, from, to, more string) string {
	return fmt.Sprintf(`{"key": "%d", "from": %q, "to": %q, "amount": "%d"%s}`, key, from, to, usualAmount, more)
}

func transfers(list ...string) exchange {
	return exchange{Path: "/v1/transfers", Body: `{"transfers": [` + strings.Join(list, ",") + `]}`}
}

func holdUntil(until time.Time) string {
	return fmt.Sprintf(`, "hold_until": %q`, until.Format(time.RFC3339))
}

// pay logs entries of every everyday kind, with good and bad outcomes.
func (r *recording) pay() {
	r.note(transfers(
		transfer(firstKey, "0:1", "1:1", `, "reference": "Invoice 17, née 16"`),
		transfer(2, "0:1", "1:5000", ""),
		transfer(3, "0:1", "1:1", `, "linked": true`), transfer(4, "0:2", "0:1", ""),
		transfer(5, "0:1", "1:1", `, "linked": true`), transfer(6, "0:2", "1:5000", ""),
	))
	for batch := range 4 {
		var list []string
		for i := range 40 {
			list = append(list, transfer(100+40*batch+i, fmt.Sprint("0:", 30+i), fmt.Sprint("1:", 30+i), ""))
		}
		r.note(transfers(list...))
	}
	r.note(exchange{Path: "/v1/accounts", Body: `{"accounts": [{"key": "7", "profile": "opened later"}]}`})
	r.note(exchange{Path: "/v1/freezes", Body: `{"freezes": [{"key": "8", "account": "0:8", "frozen": true}]}`})
	r.note(transfers(transfer(9, "0:8", "1:1", "")))
	for i, action := range []string{"accept", "refuse"} {
		placing := transfers(transfer(10+i, "0:1", "1:1", holdUntil(time.Now().Add(time.Minute))))
		r.note(placing)
		body := fmt.Sprintf(`{"resolutions": [{"key": "%d", "hold": %d, "action": %q}]}`, 10+i, submit(r.t, r.Network, placing).Position, action)
		r.note(exchange{Gateway: 1, Path: "/v1/resolutions", Body: body})
	}
	r.note(transfers(transfer(14, "0:1", "1:1", `, "memo": "c0ffee"`)))
	r.run("issue 0:2 500 --dir", string(r.Dir))
}

const (
	uetr    = "8a562c67-ca16-48ba-b074-65581be6f011"
	pacs008 = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>MSG-1</MsgId><CreDtTm>2026-03-02T09:30:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>Invoice 18</EndToEndId><UETR>` + uetr + `</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>A buyer</Nm></Dbtr><DbtrAcct><Id><Othr><Id>0:70</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>
<CdtrAgt><FinInstnId/></CdtrAgt><Cdtr><Nm>A joiner</Nm></Cdtr><CdtrAcct><Id><Othr><Id>1:70</Id></Othr></Id></CdtrAcct>
<RmtInf><Ustrd>Two chairs</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`
	messages = "/v1/iso20022/messages"
)

// payByMessage makes two payments with memos: one that a UETR names, and one that a TxId does.
func (r *recording) payByMessage() {
	for i, message := range []string{pacs008, strings.Replace(pacs008, "<UETR>"+uetr+"</UETR>", "<TxId>TX-2</TxId>", 1)} {
		file := filepath.Join(r.t.TempDir(), "pacs.008.xml")
		check(r.t, os.WriteFile(file, []byte(message), 0o600))
		sent := e2e.GoProgram(r.t, *program, "send", file, "--url", r.Gateways[0].URL, "--token", r.Gateways[0].Token)
		var open struct{ Holds []hold }
		e2e.Eventually(r.t, "the payment's hold", func() bool {
			check(r.t, json.Unmarshal(ask(r.t, r.Network, exchange{Gateway: 1, Path: "/v1/holds"}), &open))
			return len(open.Holds) > 0
		})
		position := open.Holds[0].Position
		body := fmt.Sprintf(`{"resolutions": [{"key": "%d", "hold": %d, "action": "accept"}]}`, 12+i, position)
		r.note(exchange{Gateway: 1, Path: "/v1/resolutions", Body: body})
		sent().Must(r.t)
		r.noted.Exchanges = append(r.noted.Exchanges,
			exchange{Path: messages, Body: message, Parts: []string{">ACSC<"}},
			exchange{Gateway: 1, Path: fmt.Sprint(messages, "?after=", position-1), Parts: []string{"A buyer", "A joiner", "Two chairs", "Invoice 18", ">12.50<"}})
	}
}

// hold leaves a hold open, between the two accounts that have its key for their index.
func (r *recording) hold(key int, life time.Duration) {
	h := hold{To: fmt.Sprint("1:", key), Until: time.Now().Add(life).Truncate(time.Second)}
	placing := transfers(transfer(key, fmt.Sprint("0:", key), h.To, holdUntil(h.Until)))
	r.note(placing)
	placed := submit(r.t, r.Network, placing)
	if h.Position = placed.Position; placed.Outcome != "held" {
		r.t.Fatalf("a hold gave %+v", placed)
	}
	r.noted.Holds = append(r.noted.Holds, h)
}

func (r *recording) readBack() {
	r.keep("balance-proof.json", "/v1/accounts/0:1/proof")
	r.note(exchange{Path: fmt.Sprint("/v1/transfers/", firstKey)})
	r.note(exchange{Path: "/v1/accounts/0:100/profile"}, "position")
	for p := range r.Gateways {
		for _, index := range []int{1, 2, 8, 30, 70} {
			r.note(exchange{Gateway: p, Path: fmt.Sprintf("/v1/accounts/%d:%d", p, index)}, "position")
		}
		r.note(exchange{Gateway: p, Path: fmt.Sprintf("/v1/accounts/%d:3/profile", p)}, "position")
		r.note(exchange{Gateway: p, Path: fmt.Sprintf("/v1/accounts/%d:1/statement", p)}, "as_of", "next_after")
		r.note(exchange{Gateway: p, Path: "/v1/events?after=0", Events: 160})
	}
}

func (r *recording) awaitEpoch(epoch uint64) {
	e2e.Eventually(r.t, "some checkpoints", func() bool { return r.Status(0).Epoch >= epoch })
}

// reconfigure changes the last validator's configuration, and starts it again.
func (r *recording) reconfigure(oldAndNew ...string) {
	file := r.Dir.ValidatorConfig(3)
	check(r.t, os.WriteFile(file, []byte(strings.NewReplacer(oldAndNew...).Replace(string(read(r.t, file)))), 0o600))
	r.Restart(&r.Validators[3].Process)
	e2e.Eventually(r.t, "its vote", func() bool { s := r.Status(3); return s != nil && s.Voting })
}

// prune leaves validator 3 without its first blocks, and validator 2 with a restored checkpoint and fetched blocks.
func (r *recording) prune() {
	r.reconfigure("# archives = []", "archives = [0, 1]", "# segment_kib = 0", "segment_kib = 16")
	e2e.Eventually(r.t, "pruning", func() bool { return strings.Contains(string(read(r.t, r.Validators[3].Log)), "pruned a segment") })
	r.Wipe(&r.Validators[2].Process)
	r.Restart(&r.Validators[2].Process)
	r.awaitRefill(&r.Validators[2])
}

// drop waits until every validator has let its first blocks go, so that only the fleet's shares have them.
func (r *recording) drop() {
	for _, v := range r.Validators {
		e2e.Eventually(r.t, "a drop", func() bool { return strings.Contains(string(read(r.t, v.Log)), "pruned a segment") })
	}
}

// amend gives a validator and a processor new keys, and allows a hold that will be open for a century.
func (r *recording) amend() {
	genesis, fresh, v := "--genesis="+r.Dir.Genesis(), filepath.Join(string(r.Dir), "keys", "fresh"), r.Genesis.Validators[3]
	check(r.t, os.Mkdir(fresh, 0o700))
	check(r.t, os.WriteFile(filepath.Join(fresh, "operator.key"), read(r.t, r.Dir.OperatorKey(int(v.Operator))), 0o600))
	r.run("keygen validator fresh", genesis, "--dir", fresh, "--region", v.Region, "--address", v.Address)
	enact(r.t, r.Network, *program, kept(r.Dir, ""), "--quota", "0=hold_seconds:4000000000", "--rekey", "3="+filepath.Join(fresh, "descriptor.json"))
	r.reconfigure("keys/validator-3.key", "keys/fresh/validator-fresh.key")
	r.run("rotate-key --processor 1 --dir", string(r.Dir))
	r.hold(22, 100*365*24*time.Hour)
	r.awaitEpoch(r.Status(0).Epoch + 2)
}

// switchProtocol leaves a memo of each protocol.
func (r *recording) switchProtocol() {
	enact(r.t, r.Network, *program, kept(r.Dir, ""), "--protocol", fmt.Sprint(ledger.LatestProtocol))
	r.leaveSideFiles()
	r.note(transfers(transfer(15, "0:1", "1:1", `, "memo": "decade"`)))
}

func (r *recording) stop() {
	r.Stop()
	r.End(syscall.SIGTERM, r.Processes()...) // those that were restarted by hand
}

// losePower kills the validators, and cuts each one's write-ahead log just before the block of the last receipt, as a loss
// of power would before that was synced. Gateway 0 has saved that block's place, and gateway 1 is killed.
func (r *recording) losePower() {
	all := r.Processes()
	r.Kill(all[:len(r.Validators)]...)
	r.End(syscall.SIGTERM, &r.Gateways[0].Process)
	r.KillAll()
	r.EraseTrails()
	var receipt struct {
		Proof struct{ Header struct{ Height int } }
	}
	check(r.t, json.Unmarshal(read(r.t, kept(r.Dir, "last-receipt.json")), &receipt))
	if receipt.Proof.Header.Height == 0 {
		r.t.Fatal("the receipt names no height")
	}
	for _, v := range r.Validators {
		segments, err := filepath.Glob(filepath.Join(v.DataDir, "log", "*.journal"))
		if err != nil || len(segments) != 1 {
			r.t.Fatalf("the log is in %v: %v", segments, err)
		}
		check(r.t, os.Truncate(segments[0], offsetOfBlock(read(r.t, segments[0]), receipt.Proof.Header.Height)))
	}
}

// offsetOfBlock returns where a segment that begins at genesis has a block, or else its length.
func offsetOfBlock(segment []byte, height int) (offset int64) {
	const lengthAt, kindAt, kindBlock = 8, 16, 4 // in a frame's header
	for ; offset+kindAt < int64(len(segment)); offset += int64(binary.BigEndian.Uint32(segment[offset+lengthAt:])) {
		if segment[offset+kindAt] != kindBlock {
			continue
		}
		if height--; height == 0 {
			break
		}
	}
	return offset
}

func (r *recording) pack(archive string) {
	t, dir, scratch := r.t, string(r.Dir), r.t.TempDir()
	for _, name := range []string{"logs", "dev.json"} { // they name this machine's paths
		check(t, os.RemoveAll(filepath.Join(dir, name)))
	}
	check(t, os.CopyFS(scratch, os.DirFS(dir)))
	r.noted.Validators, r.noted.Gateways = factsOf(t, devnet.Dir(scratch))
	check(t, errors.Join(durable.WriteJSON(kept(r.Dir, "notes.json"), r.noted, 0o600), os.MkdirAll(filepath.Dir(archive), 0o755)))
	file, err := os.Create(archive)
	check(t, err)
	packer := zip.NewWriter(file)
	check(t, errors.Join(packer.AddFS(os.DirFS(dir)), packer.Close(), file.Close()))
}
