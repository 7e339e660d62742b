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
	"Party":     "name:text key:hex",
	"Validator": "operator:2 region:text address:text identity:hex vote_key:hex possession:hex removed:bool",
	"Processor": ":Party accounts:4 opening_balance:8 profiles:*hex",
	"Params":    "committees:2 committee_size:2 round_ns:8 window:8 epoch_rounds:8 checkpoint_epochs:8 batch_bytes:4",
	"Genesis": "version:1 name:text params:Params threshold:2 operators:*Party validators:*Validator processors:*Processor " +
		"authority:Party auditors:*Party",
	"Change": "id:2 :Validator", "Terms": "previous:hex validators:*Change processors:*Party auditors:*Party",
	"Approval": "operator:2 signature:hex", "Amendment": ":Terms approvals:*Approval",
	"BundleID": "processor:2 generation:8 number:8", "Label": "id:BundleID writer:hex grant:hex count:2 root:hex signature:hex",
	"Rejection": "index:2 outcome:outcome", "Result": "skip:bool first:8 accounts:4 rejections:*Rejection",
	"Statement": "committee:2 term:8 phase:1 view:4 sequence:8 digest:hex", "Certificate": ":Statement signers:bytes signature:hex",
	"Slot": "round:8 committee:2 members:*2 certificate:bool certificate:Certificate", "Checkpoint": "height:8 root:hex",
	"Header": "height:8 previous:hex epoch:8 round:8 time_ns:8 proposer:2 reveal:hex position:8 certificates:hex slots:hex " +
		"tips:hex nonces:hex roster:hex next_roster:hex plan:hex checkpoint:Checkpoint hailed:bytes",
}

var outcomes = []string{"posted", "insufficient_funds", "unknown_account", "overflow", "same_account", "unauthorized", "invalid"}

// encode gives the canonical bytes of a JSON value.
func encode(kind string, v any) (data []byte) {
	switch kind {
	case "1", "2", "4", "8":
		return integer(int(number(kind)), number(v))
	case "bool":
		return map[bool][]byte{true: {1}, false: {0}}[v != nil]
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

// entry returns the kind and, if it moves money, its key, accounts and amount as text.
func (in *input) entry(processor uint64) (kind uint64, text string) {
	kind, key := in.uint(1), in.take(16)
	if kind > 2 {
		in.take(in.varint())
		return kind, ""
	}
	if text = fmt.Sprint(binary.BigEndian.Uint64(key[8:])); binary.BigEndian.Uint64(key) != 0 {
		text = fmt.Sprintf("%x-%x-%x-%x-%x", key[:4], key[4:6], key[6:8], key[8:10], key[10:])
	}
	return kind, fmt.Sprintf("%s,%d:%d,%d:%d,%d", text, processor, in.varint(), in.varint(), in.varint(), in.varint())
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
	return len(keys) > (n+(n-1)/3)/2 && new(blst.P1Affine).Uncompress(certificate.hex("signature")).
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
	for name, field := range map[string]string{"receipt-transfer.json": "transfer", "receipt-amended.json": "entry"} {
		receipt := parse(name)
		proof, stated := receipt.at("proof"), receipt.at(field)
		run, text := input(proof.hex("run")), ""
		for range (number(receipt["position"])-number(proof.at("result")["first"]))%16 + 1 {
			_, text = run.entry(number(proof.at("bundle").at("id")["processor"]))
		}
		same(t, "the entry", text, fmt.Sprintf("%s,%s,%s,%s", stated["key"], stated["from"], stated["to"], stated["amount"]))
		same(t, "the bundle's root", climb(proof.at("run_path"), hash("run", proof.hex("run"))), proof.at("bundle").hex("root"))
		results := climb(proof.at("bundle_path"), hash("result", hash("bundle", encode("Label", proof["bundle"])), encode("Result", proof["result"])))
		same(t, "the slots' root", climb(proof.at("slot_path"), hash("slot", results, encode("Slot", proof["slot"]))), proof.at("header").hex("slots"))
		same(t, "the sealed digest", hash("header", []byte{2}, encode("Header", proof["header"])), proof.at("seal").hex("digest"))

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
		var members []any
		for _, id := range proof.at("slot").list("members") {
			members = append(members, fleet[number(id)])
		}
		same(t, "the roster", roster, proof.at("header").hex("roster"))
		same(t, "the votes", voted(network, fleet, proof.at("seal")) && voted(network, members, proof.at("slot").at("certificate")), true)
	}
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
	for range result.uint(4) {
		index := result.uint(2)
		rejected[index] = result.uint(1)
	}
	var runs [][]byte
	for i, start := uint64(0), payload; len(payload) > 0; i++ {
		if kind, text := payload.entry(processor); kind == 0 {
			r.history += fmt.Sprintf("%d,%s,%s\n", first+i, text, outcomes[rejected[i]])
		}
		if i%16 == 15 || len(payload) == 0 {
			runs, start = append(runs, hash("run", payload.since(start))), payload
		}
	}
	same(r.t, "a bundle's root", merkleRoot(runs), label[116:148])
	return label, leaf
}

func (r *logReader) slot(in *input) (leaf []byte) {
	start := *in
	var digest []byte
	in.take(10)
	if in.take(2 * in.uint(4)); in.uint(1) == 1 {
		digest, _, _ = in.take(55)[23:], in.bytes(), in.take(48)
	}
	slot, results := in.since(start), make([][]byte, in.uint(4))
	for i := range results {
		start = *in
		if in.uint(1) == 0 {
			in.take(12)
			in.take(3 * in.uint(4))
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
		same(r.t, "a batch's digest", hash("batch", batch...), digest)
	}
	return hash("slot", merkleRoot(results), slot)
}

func TestASecondReaderReadsTheLog(t *testing.T) {
	steps := parse("steps.json")
	r := &logReader{t: t, network: steps.hex("network"), history: "position,key,from,to,amount,outcome\n"}
	previous := r.network
	for raw, seals := input(vector("log.raw")), input(vector("log.raw.seals")); len(raw) > 0; {
		block := input(raw.bytes())
		start := block
		block.take(387)
		block.bytes() // the hailed nonces
		header := block.since(start)
		same(t, "the previous header", header[9:41], previous)
		previous = hash("header", header)
		same(t, "the sealed digest", seals.bytes()[23:55], previous)
		var slots, tips [][]byte
		for range block.uint(4) {
			slots = append(slots, r.slot(&block))
		}
		for range block.uint(4) {
			tips = append(tips, hash("tip", block.take(76)))
		}
		same(t, "the roots, and what is left", slices.Concat(merkleRoot(slots), merkleRoot(tips), block), header[155:219])
	}
	same(t, "the history", r.history, string(vector("history.csv")))
	same(t, "the log's hash", hash("log", previous, encode("8", steps["last_position"])), steps.hex("log_hash"))
}
