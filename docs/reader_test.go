package docs

// This file reads the vectors by formats.md alone. It must import nothing from the ledger.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	blst "github.com/supranational/blst/bindings/go"
)

func hash(tag string, parts ...[]byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte("tidewater/1/"+tag+"\x00"), slices.Concat(parts...)))
	return sum[:]
}

func integer(width int, n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n)[8-width:] }

func merkleRoot(level [][]byte) []byte {
	leaves := len(level)
	for len(level) > 1 {
		var next [][]byte
		for pair := range slices.Chunk(level, 2) {
			if next = append(next, pair[0]); len(pair) == 2 {
				next[len(next)-1] = hash("node", pair...)
			}
		}
		level = next
	}
	return hash("root", integer(4, uint64(leaves)), append(level, make([]byte, 32))[0])
}

// object is a JSON object.
type object map[string]any

func parse(name string) (o object) {
	decoder := json.NewDecoder(bytes.NewReader(vector(name)))
	decoder.UseNumber()
	err := decoder.Decode(&o)
	return must(o, err)
}

func (o object) at(name string) object  { return o[name].(map[string]any) }
func (o object) hex(name string) []byte { return must(hex.DecodeString(o[name].(string))) }
func (o object) list(name string) []any { list, _ := o[name].([]any); return list }
func number(v any) uint64               { return must(strconv.ParseUint(fmt.Sprint(v), 10, 64)) }

// layouts has the structures of formats.md, as name:type. A field without a name is part of the same object.
var layouts = map[string]string{
	"Party":     "name:text key:hex memo_key:bytes",
	"Validator": "operator:2 region:text address:text identity:hex vote_key:hex possession:hex removed:bool",
	"Processor": ":Party accounts:4 opening_balance:8 profiles:*hex",
	"Params":    "committees:2 committee_size:2 wave:2 round_ns:8 window:8 epoch_rounds:8 checkpoint_epochs:8 batch_bytes:4",
	"Genesis": "version:1 name:text currency:text time_limit_ns:8 params:Params quota:Quota threshold:2 operators:*Party validators:*Validator processors:*Processor " +
		"authority:Party auditors:*Party",
	"Change": "id:2 :Validator", "QuotaChange": "processor:2 :Quota", "OperatorKey": "id:2 key:hex",
	"Quota": "new_accounts:4 profile_bytes:8 open_holds:4 frozen_accounts:4 costly_entries:4 batch_work:4 hold_seconds:4",
	"Terms": "previous:hex validators:*Change processors:*Party auditors:*Party quotas:*QuotaChange operators:*OperatorKey threshold:2 " +
		"suspensions:*Suspension processor_keys:*ProcessorKey",
	"Suspension": "processor:2 suspended:bool", "ProcessorKey": "processor:2 :Party",
	"Approval": "operator:2 signature:hex", "Amendment": ":Terms approvals:*Approval",
	"BundleID": "processor:2 generation:8 number:8", "Label": "id:BundleID writer:hex grant:hex count:2 root:hex signature:hex",
	"Rejection": "index:2 outcome:outcome", "Resolution": "index:2 hold:Hold", "Attestation": "index:2 balance:Balance",
	"Hold": "position:8 from:account to:account amount:8 until_ns:8", "Balance": "available:8 held:8 frozen:bool",
	"Result":    "skip:bool first:8 accounts:4 rejections:?Rejection resolutions:?Resolution attestations:?Attestation",
	"Statement": "committee:2 term:8 phase:1 view:4 sequence:8 digest:hex endorsers:8", "Certificate": ":Statement signers:bytes signature:hex",
	"Slot": "round:8 committee:2 state:1 view:4 digest:hex members:*2", "Checkpoint": "height:8 root:hex",
	"Header": "height:8 previous:hex epoch:8 round:8 time_ns:8 proposer:2 reveal:hex position:8 closings:hex endorsers:8 stalled:8 " +
		"slots:hex tips:hex nonces:hex lapses:hex roster:hex next_roster:hex schedule:hex checkpoint:Checkpoint hailed:bytes",
}

var outcomes = []string{
	"posted", "insufficient_funds", "unknown_account", "overflow", "same_account", "unauthorized", "invalid",
	"held", "released", "lapsed", "expired", "linked_failed", "account_frozen", "unknown_hold", "over_quota", "suspended",
}

// encode gives the canonical bytes of a JSON value.
func encode(kind string, v any) (data []byte) {
	switch kind {
	case "1", "2", "4", "8":
		if v == nil { // left out if 0
			v = 0
		}
		return integer(int(number(kind)), number(v))
	case "bool":
		return map[bool][]byte{true: {1}, false: {0}}[v != nil && v != false]
	case "account":
		processor, index, _ := strings.Cut(v.(string), ":")
		return append(encode("2", processor), encode("4", index)...)
	case "hex":
		return must(hex.DecodeString(v.(string)))
	case "bytes":
		text, _ := v.(string) // left out if empty
		return encode("text", string(encode("hex", text)))
	case "text":
		return append(integer(4, uint64(len(v.(string)))), v.(string)...)
	case "outcome":
		return []byte{byte(slices.Index(outcomes, v.(string)))}
	}
	if kind[0] == '?' && v == nil {
		return []byte{0}
	} else if kind[0] == '?' {
		return append([]byte{1}, encode("*"+kind[1:], v)...)
	}
	if list, _ := v.([]any); kind[0] == '*' {
		data = integer(4, uint64(len(list)))
		for _, element := range list {
			data = append(data, encode(kind[1:], element)...)
		}
		return data
	}
	for field := range strings.FieldsSeq(layouts[kind]) {
		if name, kind, _ := strings.Cut(field, ":"); name == "" {
			data = append(data, encode(kind, v)...)
		} else {
			data = append(data, encode(kind, v.(map[string]any)[name])...)
		}
	}
	return data
}

// input is bytes being read.
type input []byte

func (in *input) take(n uint64) (taken []byte) { taken, *in = (*in)[:n], (*in)[n:]; return taken }
func (in *input) bytes() []byte                { return in.take(in.uint(4)) }
func (in *input) since(start input) []byte     { return start[:len(start)-len(*in)] }

func (in *input) uint(width uint64) (n uint64) {
	for _, b := range in.take(width) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (in *input) varint() uint64 {
	n, size := binary.Uvarint(*in)
	in.take(uint64(size))
	return n
}

// sparse returns the elements of a sparse list, each of which has the given size.
func (in *input) sparse(size uint64) (elements []input) {
	if in.uint(1) == 1 {
		for range in.uint(4) {
			elements = append(elements, in.take(size))
		}
	}
	return elements
}

var kinds = strings.Fields("transfer issue redeem open rotate amend generation accept refuse lapse freeze unfreeze attest embargo lift claim")

func timeText(ns uint64) string { return time.Unix(0, int64(ns)).UTC().Format(time.RFC3339Nano) }

// entry returns an entry's fields as a receipt shows them.
func (in *input) entry(processor uint64) object {
	first, key := in.uint(1), in.take(16)
	kind, e := first&127, object{"key": binary.BigEndian.Uint64(key[8:])}
	if binary.BigEndian.Uint64(key) != 0 {
		e["key"] = fmt.Sprintf("%x-%x-%x-%x-%x", key[:4], key[4:6], key[6:8], key[8:10], key[10:])
	}
	if kind != 0 {
		e["kind"] = kinds[kind]
	}
	switch {
	case kind <= 2:
		e["from"] = fmt.Sprintf("%d:%d", processor, in.varint())
		e["to"], e["amount"] = fmt.Sprintf("%d:%d", in.varint(), in.varint()), in.varint()
	case kind <= 6:
		e["body"] = hex.EncodeToString(in.take(in.varint()))
	case kind == 15:
		in.varint()
	case kind <= 9:
		e["hold"] = in.varint()
	case kind <= 12:
		e["from"] = fmt.Sprintf("%d:%d", processor, in.varint())
	default:
		e["to"] = fmt.Sprintf("%d:%d", in.varint(), in.varint())
	}
	if first < 128 {
		return e
	}
	set := in.uint(1)
	for bit, option := range []struct {
		name string
		read func() any
	}{
		{"linked", func() any { return true }},
		{"deadline", func() any { return timeText(in.varint()) }},
		{"hold_until", func() any { return timeText(in.varint()) }},
		{"returns", func() any { return in.varint() }},
		{"reference", func() any { return string(in.take(in.varint())) }},
		{"memo", func() any { return hex.EncodeToString(in.take(in.varint())) }},
	} {
		if set>>bit&1 == 1 {
			e[option.name] = option.read()
		}
	}
	return e
}

func climb(path object, node []byte) []byte {
	siblings := path.list("siblings")
	for index, width := number(path["index"]), number(path["leaves"]); width > 1; index, width = index/2, (width+1)/2 {
		if index^1 < width {
			pair := [][]byte{node, encode("hex", siblings[0])}
			node, siblings = hash("node", pair[index%2], pair[1-index%2]), siblings[1:]
		}
	}
	return hash("root", encode("4", path["leaves"]), node)
}

// voted reports whether a quorum of the group signed a certificate.
func voted(network []byte, group []any, certificate object) bool {
	var keys []*blst.P2Affine
	for seat, validator := range group {
		if certificate.hex("signers")[seat/8]>>(seat%8)&1 == 1 {
			keys = append(keys, new(blst.P2Affine).Uncompress(object(validator.(map[string]any)).hex("vote_key")))
		}
	}
	message, n := hash("vote", network, encode("Statement", map[string]any(certificate))), len(group)
	return len(keys) >= quorum(n) && new(blst.P1Affine).Uncompress(certificate.hex("signature")).
		FastAggregateVerify(true, keys, message, []byte("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"))
}

func same(t *testing.T, what string, got, want any) {
	t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestASecondReaderVerifiesTheReceipts(t *testing.T) {
	genesis := parse("genesis.json")
	network := hash("genesis", encode("Genesis", map[string]any(genesis)))
	for name, field := range map[string]string{
		"receipt-transfer.json": "transfer", "receipt-return.json": "transfer",
		"receipt-amended.json": "entry", "receipt-accept.json": "entry", "receipt-balance.json": "entry",
		"receipt-embargo.json": "entry",
	} {
		receipt := parse(name)
		proof, stated := receipt.at("proof"), receipt.at(field)
		run, entry := input(proof.hex("run")), object{}
		for range (number(receipt["position"])-number(proof.at("result")["first"]))%16 + 1 {
			entry = run.entry(number(proof.at("bundle").at("id")["processor"]))
		}
		same(t, "the entry", entry, stated)
		same(t, "the time", timeText(number(proof.at("header")["time_ns"])), receipt["time"])
		if stated["kind"] == "attest" {
			balance := object(proof.at("result").list("attestations")[0].(map[string]any)).at("balance")
			same(t, "the balance", balance, object{"available": receipt["balance"], "held": receipt["held"], "frozen": receipt["frozen"]})
		}
		same(t, "the bundle's root", climb(proof.at("run_path"), hash("run", proof.hex("run"))), proof.at("bundle").hex("root"))
		results := climb(proof.at("bundle_path"), hash("result", hash("bundle", encode("Label", proof["bundle"])), encode("Result", proof["result"])))
		same(t, "the slots' root", climb(proof.at("slot_path"), hash("slot", results, encode("Slot", proof["slot"]))), proof.at("header").hex("slots"))
		same(t, "the sealed digest", hash("header", []byte{3}, encode("Header", proof["header"])), proof.at("seal").hex("digest"))

		roster, fleet := network, genesis.list("validators")
		for _, a := range proof.list("amendments") {
			amendment := object(a.(map[string]any))
			for _, approval := range amendment.list("approvals") {
				approval := object(approval.(map[string]any))
				operator := object(genesis.list("operators")[number(approval["operator"])].(map[string]any))
				same(t, "an approval", ed25519.Verify(operator.hex("key"), hash("terms", encode("Terms", a)), approval.hex("signature")), true)
			}
			roster, fleet = hash("amendment", encode("Amendment", a)), append(fleet, amendment.list("validators")...)
		}
		same(t, "the roster", roster, proof.at("header").hex("roster"))
		same(t, "the votes", voted(network, fleet, proof.at("seal")) && voted(network, fleet, proof.at("endorsement")), true)
		checkEndorsed(t, proof)
	}
}

// checkEndorsed checks what the two certificates say, and that a quorum of the slot's committee is in the endorsement.
// No validator of the vectors is removed, so a validator's number is its place in the fleet.
func checkEndorsed(t *testing.T, proof object) {
	header, slot, endorsement := proof.at("header"), proof.at("slot"), proof.at("endorsement")
	says := func(c object) []any {
		return []any{c["committee"], c["term"], c["sequence"], c["digest"], c["phase"], c["endorsers"]}
	}
	height, digest := header["height"], proof.at("seal")["digest"]
	same(t, "the seal", says(proof.at("seal")), []any{65535, height, height, digest, 2, 0})
	same(t, "the endorsement", says(endorsement), []any{65535, height, height, digest, 1, header["endorsers"]})
	same(t, "the slot's state", slot["state"], 1)
	same(t, "the committee's bit", number(header["endorsers"])>>number(slot["committee"])&1, 1)
	signed, members := 0, slot.list("members")
	for _, id := range members {
		signed += int(endorsement.hex("signers")[number(id)/8] >> (number(id) % 8) & 1)
	}
	same(t, "the committee's quorum", signed >= quorum(len(members)), true)
}

func quorum(n int) int { return (n+(n-1)/3)/2 + 1 }

func TestASecondReaderFindsALapseUnderItsHeader(t *testing.T) {
	receipt := parse("receipt-lapse.json")
	lapse, header := receipt.at("proof").at("lapse"), receipt.at("proof").at("header")
	path := lapse.at("path")
	same(t, "the lapses' root", climb(path, hash("lapse", encode("Hold", lapse["hold"]))), header.hex("lapses"))
	same(t, "the position", number(header["position"])-number(path["leaves"])+number(path["index"])+1, receipt["position"])
	same(t, "the hold's end", timeText(number(lapse.at("hold")["until_ns"])), receipt.at("resolved")["hold_until"])
}

// logReader reads a raw log into a history.
type logReader struct {
	t       *testing.T
	network []byte
	history string
}

func (r *logReader) bundle(in *input, result input) (label, leaf []byte) {
	label, payload := in.take(212), input(in.bytes())
	leaf, processor := hash("result", hash("bundle", label), result), uint64(binary.BigEndian.Uint16(label))
	same(r.t, "a signature", ed25519.Verify(label[18:50], hash("bundle-signature", r.network, label[:148]), label[148:]), true)
	if result.uint(1) != 0 {
		return label, leaf
	}
	first, _, rejected := result.uint(8), result.uint(4), map[uint64]uint64{}
	for _, rejection := range result.sparse(3) {
		index := rejection.uint(2)
		rejected[index] = rejection.uint(1)
	}
	var runs [][]byte
	for i, start := uint64(0), payload; len(payload) > 0; i++ {
		e := payload.entry(processor)
		outcome := outcomes[rejected[i]]
		if outcome == "posted" && e["hold_until"] != nil {
			outcome = "held"
		}
		if e["kind"] == nil {
			r.history += fmt.Sprintf("%d,%v,%s,%s,%d,%s\n", first+i, e["key"], e["from"], e["to"], e["amount"], outcome)
		}
		if i%16 == 15 || len(payload) == 0 {
			runs, start = append(runs, hash("run", payload.since(start))), payload
		}
	}
	same(r.t, "a bundle's root", merkleRoot(runs), label[116:148])
	return label, leaf
}

func (r *logReader) slot(in *input) (closing, leaf []byte) {
	start := *in
	closing = in.take(47)
	in.take(2 * in.uint(4))
	slot, results := in.since(start), make([][]byte, in.uint(4))
	for i := range results {
		start = *in
		if in.uint(1) == 0 {
			in.take(12)
			_, _, _ = in.sparse(3), in.sparse(2+36), in.sparse(2+17)
		}
		results[i] = in.since(start)
	}
	if in.uint(1) == 1 {
		start = *in
		in.take(18)
		in.take(16*in.uint(4) + 4)
		batch := [][]byte{in.since(start)}
		for i, result := range results {
			label, leaf := r.bundle(in, result)
			batch, results[i] = append(batch, label), leaf
		}
		same(r.t, "a batch's digest", hash("batch", append(batch, in.take(16))...), closing[15:])
	}
	return closing, hash("slot", merkleRoot(results), slot)
}

func TestASecondReaderReadsTheLog(t *testing.T) {
	steps := parse("steps.json")
	r := &logReader{t: t, network: steps.hex("network"), history: "position,key,from,to,amount,outcome\n"}
	previous, dated := r.network, make(input, 16)
	for raw, seals := input(vector("log.raw")), input(vector("log.raw.seals")); len(raw) > 0; {
		block := input(raw.bytes())
		start := block
		block.take(435)
		block.bytes() // the hailed nonces
		header := block.since(start)
		same(t, "the previous header", header[9:41], previous)
		previous = hash("header", header)
		same(t, "the sealed digest", seals.bytes()[23:55], previous)
		var closings, slots, tips, lapses [][]byte
		for range block.uint(4) {
			closing, leaf := r.slot(&block)
			closings, slots = append(closings, closing), append(slots, leaf)
		}
		same(t, "the closings", hash("closings", integer(4, uint64(len(closings))), slices.Concat(closings...)), header[123:155])
		for range block.uint(4) {
			size := uint64(140)
			if block[0] >= 0x80 { // near and far follow the generation
				size, dated = size+16, block[8:24]
			}
			tips = append(tips, hash("tip", block.take(size)))
		}
		for range block.uint(4) {
			lapses = append(lapses, hash("lapse", block.take(36)))
		}
		same(t, "the lapses", merkleRoot(lapses), header[267:299])
		same(t, "the roots, and what is left", slices.Concat(merkleRoot(slots), merkleRoot(tips), block), header[171:235])
	}
	years := []int{time.Unix(0, int64(dated.uint(8))).UTC().Year(), time.Unix(0, int64(dated.uint(8))).UTC().Year()}
	same(t, "the years of near and far", years, []int{2031, 2050})
	same(t, "the history", r.history, string(vector("history.csv")))
	same(t, "the log's hash", hash("log", previous, encode("8", steps["last_position"])), steps.hex("log_hash"))
}
