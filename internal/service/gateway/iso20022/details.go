package iso20022

import (
	"encoding/binary"
	"errors"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Details is the part of a transaction that is for the other party, and not for the ledger: names, addresses,
// remittance text and reasons. It travels in an entry's memo.
//
// The other party may lie. So details say nothing of what was paid, and on arrival they are held against the same shape
// as when they were sent. Whatever it writes, the message that is delivered follows the schema.
type Details struct {
	// Digest tells a transaction that is sent again from another with the same identifier.
	Digest [16]byte
	root   *element // nil if there are none
}

// shape is what is carried of an element. Children that it does not list are left behind.
type shape struct {
	name     string
	most     int            // how often it may occur; once, if zero
	length   int            // in characters, for text
	form     *regexp.Regexp // for text, unless any will do
	children []shape        // in the schema's order
	choice   bool           // only one of the children may be there
	required bool           // its parent means nothing without it
}

func text(name string, length int) shape         { return shape{name: name, length: length} }
func group(name string, children ...shape) shape { return shape{name: name, children: children} }
func choice(name string, children ...shape) shape {
	return shape{name: name, children: children, choice: true}
}
func code(name string) shape { return choice(name, text("Cd", 4), text("Prtry", 35)) }

func (s shape) times(most int) shape { s.most = most; return s }
func (s shape) needed() shape        { s.required = true; return s }
func (s shape) like(form string) shape {
	s.form = regexp.MustCompile(form)
	return s
}

func party(name string) shape {
	return group(name, text("Nm", 140), group("PstlAdr",
		text("Dept", 70), text("SubDept", 70), text("StrtNm", 70), text("BldgNb", 16), text("BldgNm", 35), text("Flr", 70),
		text("PstBx", 16), text("Room", 70), text("PstCd", 16), text("TwnNm", 35), text("TwnLctnNm", 35), text("DstrctNm", 35),
		text("CtrySubDvsn", 35), text("Ctry", 2).like(`^[A-Z]{2}$`), text("AdrLine", 70).times(7)))
}

func partyAccount(name string) shape {
	return group(name, choice("Id", text("IBAN", 34).like(ibanForm.String()), group("Othr", text("Id", 34))))
}

func agent(name string) shape {
	return group(name, group("FinInstnId",
		text("BICFI", 11).like(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$`),
		group("ClrSysMmbId", choice("ClrSysId", text("Cd", 5), text("Prtry", 35)), text("MmbId", 35).needed()),
		text("Nm", 140)))
}

func reasons(name string) shape {
	return group(name, code("Rsn"), text("AddtlInf", maxReasonText).times(16)).times(8)
}

// carried is the shape of all details. A memo names each element by its place here, so any change needs a new
// detailsVersion.
var carried = group("",
	text("MsgId", maxIdentifier),
	group("PmtId", text("InstrId", maxIdentifier), text("EndToEndId", maxIdentifier), text("TxId", maxIdentifier)),
	group("PmtTpInf", code("SvcLvl").times(8), choice("LclInstrm", text("Cd", 35), text("Prtry", 35)), code("CtgyPurp")),
	text("AccptncDtTm", 40), text("ChrgBr", 4).like(`^(DEBT|CRED|SHAR|SLEV)$`),
	party("UltmtDbtr"), party("Dbtr"), partyAccount("DbtrAcct"), agent("DbtrAgt"),
	agent("CdtrAgt"), party("Cdtr"), partyAccount("CdtrAcct"), party("UltmtCdtr"),
	code("Purp"),
	group("RmtInf", text("Ustrd", 140).times(16), group("Strd",
		group("RfrdDocInf", text("Nb", 35)).times(16),
		group("CdtrRefInf", group("Tp",
			choice("CdOrPrtry", text("Cd", 4).like(`^(RADM|RPIN|FXDR|DISP|PUOR|SCOR)$`), text("Prtry", 35)).needed(),
			text("Issr", 35)), text("Ref", 35)),
		text("AddtlRmtInf", 140).times(3)).times(16)),
	text("RtrId", maxIdentifier), reasons("RtrRsnInf"), reasons("StsRsnInf"),
)

// formerly has the names that elements had before 2013. SEPA used those versions until 2024.
var formerly = map[string]string{"BICFI": "BIC"}

// copyOf returns what the shape carries of an element, or nil if that is nothing.
func (s *shape) copyOf(n node) *element {
	if s.children == nil {
		value := n.optional()
		if utf8.RuneCountInString(value) > s.length || s.form != nil && !s.form.MatchString(value) {
			n.failf("this text has the wrong form, or more than %d characters", s.length)
		}
		return leaf(s.name, value)
	}
	var children []*element
	for i := range s.children {
		child, before := &s.children[i], len(children)
		found := n.all(child.name)
		if found == nil && formerly[child.name] != "" {
			found = n.all(formerly[child.name])
		}
		if len(found) > max(child.most, 1) {
			found[0].failf("this element is repeated too often")
		}
		for _, each := range found {
			if copied := child.copyOf(each); copied != nil {
				children = append(children, copied)
			}
		}
		if child.required && len(children) == before {
			return nil
		}
	}
	if s.choice && len(children) > 1 {
		n.failf("give this in one way only")
	}
	return branch(s.name, children...)
}

const (
	detailsVersion = 1
	// padding hides the exact length of a name. The text of a memo is a multiple of it.
	padding = 64
	// maxDetails leaves room in a memo for encryption.
	maxDetails = (ledger.MaxMemo - keys.MemoOverhead) / padding * padding
)

// Encode returns the text of a memo: the version, the digest, the elements, and zeros.
func (d *Details) Encode() []byte {
	data := append([]byte{detailsVersion}, d.Digest[:]...)
	if d.root != nil {
		data = carried.append(data, d.root)
	}
	return append(data, make([]byte, padding-len(data)%padding)...)
}

// append writes text after its length. It writes each child after its place in the shape, from 1, and then a zero.
func (s *shape) append(data []byte, e *element) []byte {
	if s.children == nil {
		return append(binary.AppendUvarint(data, uint64(len(e.text))), e.text...)
	}
	for _, child := range e.children {
		i := slices.IndexFunc(s.children, func(c shape) bool { return c.name == child.name.Local })
		data = s.children[i].append(append(data, byte(i+1)), child)
	}
	return append(data, 0)
}

var errDetails = errors.New("the memo does not hold the details of a payment")

// DecodeDetails is the inverse of Encode, for a text that anyone may have written.
func DecodeDetails(data []byte) (Details, error) {
	var d Details
	if len(data) <= len(d.Digest) || data[0] != detailsVersion {
		return d, errDetails
	}
	root, _ := carried.read(data[1+copy(d.Digest[:], data[1:]):])
	if root == nil {
		return Details{}, errDetails
	}
	var fault *Fault
	if d.root = carried.copyOf(node{root, "", &fault}); fault != nil {
		return Details{}, errDetails
	}
	return d, nil
}

// read is the inverse of append. It returns nil if the data ends too soon, or names an element that has no place.
func (s *shape) read(data []byte) (e *element, rest []byte) {
	e = empty(s.name)
	if s.children == nil {
		length, n := binary.Uvarint(data)
		if n <= 0 || length > uint64(len(data)-n) {
			return nil, nil
		}
		e.text = data[n:][:length]
		return e, data[n:][length:]
	}
	for len(data) > 0 && int(data[0]) <= len(s.children) {
		if data[0] == 0 {
			return e, data[1:]
		}
		var child *element
		child, data = s.children[data[0]-1].read(data[1:])
		e.children = append(e.children, child)
	}
	return nil, nil
}

func (d *Details) at(path string) node { return node{d.root, "", new(*Fault)}.at(path) }

func (d *Details) text(path string) string { return d.at(path).optional() }

func (d *Details) all(name string) (found []*element) {
	for _, child := range (node{d.root, "", new(*Fault)}).all(name) {
		found = append(found, child.element)
	}
	return found
}
