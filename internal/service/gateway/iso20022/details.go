package iso20022

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Details is the part of a transaction that is for the other party, and not for the ledger: names, addresses,
// remittance text and reasons. It travels in an entry's memo.
//
// The other party may lie. So details say nothing of what was paid, and on arrival they are held against the same schema
// as when they were sent. Whatever it writes, the message that is delivered follows the standard's.
type Details struct {
	// Digest tells a transaction that is sent again from another with the same identifier.
	Digest [16]byte
	// Trimmed is Digest without the space around texts, which a program that formats XML may change.
	Trimmed [16]byte
	root    *element // nil if there are none, or they are only to be sent
	encoded []byte   // in place of root for those, so that a message which waits keeps no tree
	due     int64    // the ReqdExctnDt/DtTm of a pain.001, which Digest does not cover, without its header's zone; or zero
	cut     bool     // some elements are left out, since they would pass maxTexts
}

const (
	detailsVersion = 1
	// detailsStart is where the elements begin, after the version and the digest.
	detailsStart = 1 + 16
	// padding hides the exact length of a name. The text of a memo is a multiple of it.
	padding = 64
	// dueEnd is how far the due time reaches beyond the last element.
	dueEnd = 2 + 8
	// maxDetails leaves room in a memo for encryption.
	maxDetails = (ledger.MaxMemo - keys.MemoOverhead) / padding * padding
	// maxTexts bounds the bytes of all texts together. A few bytes can repeat a text of the core, so a memo's size does not.
	maxTexts = 2 * maxDetails
)

// Empty reports whether there is nothing for the other party.
func (d *Details) Empty() bool {
	return d.encoded == nil && (d.root == nil || len(d.root.children) == 0)
}

// carriedBy returns the type of some families' details: what a transaction or the header of its group may have.
func carriedBy(families ...Family) *elementType {
	t := new(elementType)
	for _, f := range families {
		body := schema[layouts[f].body]
		header := body.members[:1] // an Assgnmt stays whole, since a transaction has elements of the same names
		if header[0].name == "GrpHdr" {
			header = header[0].of.members
		}
		t.add(layouts[f].transactionType().members...).add(header...)
	}
	return t
}

var (
	anyDetails = carriedBy(CreditTransfer, PaymentReturn, StatusReport)
	carried    = map[Family]*elementType{
		CreditTransfer: carriedBy(CreditTransfer), PaymentReturn: carriedBy(PaymentReturn), Recall: carriedBy(Recall), Resolution: carriedBy(Resolution),
	}
)

// Encode returns the text of a memo: the version, the digest, the core, the elements that the core does not hold whole, and zeros.
// As far as there is room, any due time comes after two of those, and then Trimmed if it differs from the digest.
// Processors upgrade one by one, and a gateway that knows only the core reads that much.
func (d *Details) Encode() []byte {
	elements := d.encoded
	if elements == nil {
		elements = encodeElements(d.root)
	}
	if elements == nil {
		elements = []byte{0} // an empty core
	}
	data := append(append(append(make([]byte, 0, detailsStart+len(elements)+padding), detailsVersion), d.Digest[:]...), elements...)
	spaced := d.Trimmed != d.Digest && len(data)+dueEnd+len(d.Trimmed) < maxDetails
	if d.due != 0 && len(data)+dueEnd < maxDetails || spaced {
		data = binary.BigEndian.AppendUint64(append(data, 0, 0), uint64(d.due))
	}
	if spaced {
		data = append(data, d.Trimmed[:]...)
	}
	return append(data, make([]byte, padding-len(data)%padding)...)
}

// encodeElements returns the core and the rest, or nil if there is nothing to carry.
func encodeElements(root *element) []byte {
	if root == nil || len(root.children) == 0 {
		return nil
	}
	const usualBytes = 4 * padding
	part := &element{children: core.partsOf(root)}
	data := core.append(make([]byte, 0, usualBytes), part)
	var texts []string
	whole, rest := make([]string, 0, usualChildren), []string(nil) // the names so far, of which the schema has only so many
	for _, e := range root.children {
		switch name := e.name; {
		case slices.Contains(whole, name):
			continue
		case slices.Contains(rest, name):
		case part.containsEach(root, name) || slices.ContainsFunc(assumed, func(a *element) bool { return a.contains(e) }):
			whole = append(whole, name)
			continue
		default:
			rest = append(rest, name)
		}
		if texts == nil {
			if texts = textsOf(part); detailsStart+len(data) > maxDetails {
				texts = texts[:min(len(texts), maxDetails/2)] // it is only being measured, and a search of all would be slow
			}
		}
		data = appendElement(data, e, texts)
	}
	return data
}

// repeats reports whether details are of the same transaction as some that are logged. Those lack Trimmed if they had no room for it, or are from
// e0575b3. If any of their texts has space around it, what they carry is then compared.
func (d *Details) repeats(logged *Details) bool {
	if d.Digest == logged.Digest || d.Trimmed == logged.Trimmed {
		return true
	}
	first, spaced := logged.trimmedTexts()
	if !spaced || logged.Trimmed != logged.Digest {
		return false
	}
	carried, err := DecodeDetails(d.Encode())
	again, _ := carried.trimmedTexts()
	return err == nil && maps.EqualFunc(first, again, slices.Equal)
}

// trimmedTexts returns the texts at each path, apart from the message's own identifier.
func (d *Details) trimmedTexts() (texts map[string][]string, spaced bool) {
	if d.Empty() {
		return nil, false
	}
	texts = map[string][]string{}
	for _, child := range d.root.children {
		child.walk("", func(path string, e *element) {
			if text := strings.Trim(e.text, xmlSpace); path != "/MsgId" {
				texts[path], spaced = append(texts[path], text, e.currency()), spaced || len(text) < len(e.text)
			}
		})
	}
	return texts, spaced
}

// MayHoldDetails reports whether a logged memo has a length that encrypted details can have.
func MayHoldDetails(memo ledger.Memo) bool {
	return len(memo) > keys.MemoOverhead && (len(memo)-keys.MemoOverhead)%padding == 0
}

var errDetails = errors.New("the memo does not hold the details of a payment")

// DecodeDetails is the inverse of Encode, for a text that anyone may have written.
func DecodeDetails(memo []byte) (Details, error) {
	var d Details
	if len(memo) <= len(d.Digest) || memo[0] != detailsVersion {
		return d, errDetails
	}
	read, data := core.read(new(slab), string(memo[1+copy(d.Digest[:], memo[1:]):]))
	if read == nil {
		return Details{}, errDetails
	}
	part, root := &element{children: core.partsOf(read)}, new(element)
	if !slices.Equal(part.children, read.children) && !part.contains(read) {
		return Details{}, errDetails
	}
	for texts, room := []string(nil), maxTexts; len(data) > 1 && data[0]|data[1] != 0; {
		if texts == nil {
			texts = textsOf(part)
		}
		var e *element
		if e, data = readElement(data, texts); e == nil {
			return Details{}, errDetails
		}
		if size := e.textBytes(); size <= room {
			root.add(e)
			room -= size
		} else { // an earlier release may have sent it
			d.cut = true
		}
	}
	if d.Trimmed = d.Digest; len(data) >= dueEnd+len(d.Trimmed) {
		d.Trimmed = cmp.Or([16]byte([]byte(data[dueEnd:][:len(d.Trimmed)])), d.Digest)
	}
	if len(data) >= dueEnd {
		d.due = int64(binary.BigEndian.Uint64([]byte(data[2:dueEnd])))
	}
	fits := func(t *elementType) bool { _, fault := t.fit(root, lastEdition); return fault == nil }
	if !fits(anyDetails) && !fits(carried[Recall]) && !fits(carried[Resolution]) {
		return Details{}, errDetails
	}
	if root.fill(part.children...); len(root.children) > 0 {
		d.root = root
	}
	return d, nil
}

// Bytes is about the most that the details take in a message.
func (d *Details) Bytes() int {
	if d.root == nil {
		return 0
	}
	return d.root.written(0)
}

func (d *Details) at(path string) node { return nodeAt(d.root, "", new(*Fault)).at(path) }

func (d *Details) text(path string) string { return d.at(path).optional() }

// as returns a new element with those of the details that it can have, but for any that only the ledger may state.
func (d *Details) as(name string, t *elementType) *element {
	e := empty(name)
	if d.root != nil {
		room := make([]*element, 0, len(d.root.children)+usualAdditions)
		e.children = slices.DeleteFunc(append(room, d.root.children...), func(child *element) bool {
			name := child.name
			return t.place(name) < 0 || slices.Contains(obeyed, name) || slices.Contains(displaced, name) || slices.Contains(ofTheMessage, name)
		})
	}
	return e
}
