package iso20022

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"
)

// This file encodes the core of a memo: the elements that most payments have, in a byte or two each.

// shape is what the core holds of an element.
type shape struct {
	name     string
	most     int               // how often it may occur; once, if zero
	length   int               // in characters, for text
	valid    func(string) bool // for text, unless any will do
	children []shape           // in the schema's order
	choice   bool              // only one of the children may be there
	required bool              // its parent means nothing without it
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
	s.valid = matcher(form)
	return s
}

func party(name string) shape {
	return group(name, text("Nm", 140), group("PstlAdr",
		text("Dept", 70), text("SubDept", 70), text("StrtNm", 70), text("BldgNb", 16), text("BldgNm", 35), text("Flr", 70),
		text("PstBx", 16), text("Room", 70), text("PstCd", 16), text("TwnNm", 35), text("TwnLctnNm", 35), text("DstrctNm", 35),
		text("CtrySubDvsn", 35), text("Ctry", 2).like(`[A-Z]{2}`), text("AdrLine", 70).times(7)))
}

func partyAccount(name string) shape {
	return group(name, choice("Id", text("IBAN", 34).like(ibanForm), group("Othr", text("Id", 34))))
}

func agent(name string) shape {
	return group(name, group("FinInstnId",
		text("BICFI", 11).like(`[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?`),
		group("ClrSysMmbId", choice("ClrSysId", text("Cd", 5), text("Prtry", 35)), text("MmbId", 35).needed()),
		text("Nm", 140)))
}

func reasons(name string) shape {
	return group(name, code("Rsn"), text("AddtlInf", maxReasonText).times(16)).times(8)
}

// core is fixed for ever, since logged memos name each element by its place here.
var core = group("",
	text("MsgId", maxIdentifier),
	group("PmtId", text("InstrId", maxIdentifier), text("EndToEndId", maxIdentifier), text("TxId", maxIdentifier)),
	group("PmtTpInf", code("SvcLvl").times(8), choice("LclInstrm", text("Cd", 35), text("Prtry", 35)), code("CtgyPurp")),
	text("AccptncDtTm", 40), text("ChrgBr", 4).like(`DEBT|CRED|SHAR|SLEV`),
	party("UltmtDbtr"), party("Dbtr"), partyAccount("DbtrAcct"), agent("DbtrAgt"),
	agent("CdtrAgt"), party("Cdtr"), partyAccount("CdtrAcct"), party("UltmtCdtr"),
	code("Purp"),
	group("RmtInf", text("Ustrd", 140).times(16), group("Strd",
		group("RfrdDocInf", text("Nb", 35)).times(16),
		group("CdtrRefInf", group("Tp",
			choice("CdOrPrtry", text("Cd", 4).like(`RADM|RPIN|FXDR|DISP|PUOR|SCOR`), text("Prtry", 35)).needed(),
			text("Issr", 35)), text("Ref", 35)),
		text("AddtlRmtInf", 140).times(3)).times(16)),
	text("RtrId", maxIdentifier), reasons("RtrRsnInf"), reasons("StsRsnInf"),
)

// partOf returns what the shape holds of an element, or nil if that is nothing.
func (s *shape) partOf(e *element) *element {
	if s.children != nil {
		if parts := s.partsOf(e); len(parts) == 0 || !slices.Equal(parts, e.children) || len(e.text)+len(e.currency()) > 0 {
			return branch(s.name, parts...)
		}
		return e
	}
	if len(e.text) == 0 || len(e.text) > s.length && utf8.RuneCountInString(e.text) > s.length || s.valid != nil && !s.valid(e.text) {
		return nil
	}
	return e
}

// partsOf does so for its children. The element may be nil. If they are all held, in their order, the list is the element's own.
func (s *shape) partsOf(e *element) []*element {
	if e == nil {
		return nil
	}
	parts := make([]*element, 0, usualChildren)
	for i := range s.children {
		child, before := &s.children[i], len(parts)
		room := max(child.most, 1)
		for _, each := range e.children {
			if room == 0 || each.name != child.name {
				continue
			}
			if part := child.partOf(each); part != nil {
				parts = append(parts, part)
			}
			room--
		}
		if child.required && len(parts) == before || s.choice && len(parts) > 1 {
			return nil
		}
	}
	if len(parts) > 0 && slices.Equal(parts, e.children) {
		return slices.Clip(e.children)
	}
	return append([]*element(nil), parts...)
}

// append writes text after its length. It writes each child after its place in the shape, from 1, and then a zero.
func (s *shape) append(data []byte, e *element) []byte {
	if s.children == nil {
		return append(binary.AppendUvarint(data, uint64(len(e.text))), e.text...)
	}
	for _, child := range e.children {
		i := 0
		for s.children[i].name != child.name {
			i++
		}
		data = s.children[i].append(append(data, byte(i+1)), child)
	}
	return append(data, 0)
}

// read is the inverse of append. It returns nil if the data ends too soon, or names an element that has no place.
func (s *shape) read(room *slab, data string) (e *element, rest string) {
	e = room.element()
	if e.name = s.name; s.children == nil {
		length, n := uvarint(data)
		if n <= 0 || length > uint64(len(data)-n) {
			return nil, ""
		}
		e.text = data[n:][:length]
		return e, data[n:][length:]
	}
	for children := make([]*element, 0, usualChildren); len(data) > 0 && int(data[0]) <= len(s.children); {
		if data[0] == 0 {
			e.children = room.list(children)
			return e, data[1:]
		}
		var child *element
		child, data = s.children[data[0]-1].read(room, data[1:])
		children = append(children, child)
	}
	return nil, ""
}

func uvarint(data string) (value uint64, size int) {
	return binary.Uvarint([]byte(data[:min(len(data), binary.MaxVarintLen64+1)]))
}
