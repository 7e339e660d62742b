package iso20022

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// This file encodes the second part of a memo, which has each element that the core does not hold whole.
//
// An element is its tag, of two bytes, and a varint. The varint's two low bits say what the rest of it is.
const (
	hasChildren = iota // their number; they follow
	hasText            // its length; it follows
	hasAmount          // likewise, and the text begins with the three letters of a currency
	hasCoreText        // its place among the texts of the core
	formBits    = 2
)

// tagOf is never zero, which begins the padding.
func tagOf(name string) uint16 { return max(1, uint16(crc32.ChecksumIEEE([]byte(name)))) }

// names has every name of the schema by its tag. A test shows that no two share one.
var names = func() map[uint16]string {
	all := map[uint16]string{}
	for _, t := range schema {
		for _, m := range t.members {
			all[tagOf(m.name)] = m.name
		}
	}
	return all
}()

// textBytes is the length of all the texts in an element.
func (e *element) textBytes() int {
	size := len(e.text)
	for _, child := range e.children {
		size += child.textBytes()
	}
	return size
}

func textsOf(e *element) []string { return appendTexts(nil, e) }

func appendTexts(texts []string, e *element) []string {
	if e.children == nil {
		return append(texts, e.text)
	}
	for _, child := range e.children {
		texts = appendTexts(texts, child)
	}
	return texts
}

func appendElement(data []byte, e *element, coreTexts []string) []byte {
	begin := func(form, n int) []byte {
		return binary.AppendUvarint(binary.BigEndian.AppendUint16(data, tagOf(e.name)), uint64(n<<formBits|form))
	}
	if e.currency() != "" {
		return append(append(begin(hasAmount, len(e.currency())+len(e.text)), e.currency()...), e.text...)
	}
	if len(e.text) > 0 {
		if i := slices.Index(coreTexts, e.text); i >= 0 {
			return begin(hasCoreText, i)
		}
		return append(begin(hasText, len(e.text)), e.text...)
	}
	data = begin(hasChildren, len(e.children))
	for _, child := range e.children {
		data = appendElement(data, child, coreTexts)
	}
	return data
}

// readElement is the inverse of appendElement. It returns nil for data that no element gives.
func readElement(data string, coreTexts []string) (e *element, rest string) {
	const tagBytes, currencyBytes = 2, 3
	if len(data) <= tagBytes {
		return nil, ""
	}
	head, size := uvarint(data[tagBytes:])
	if size <= 0 {
		return nil, ""
	}
	e, rest = empty(names[binary.BigEndian.Uint16([]byte(data[:tagBytes]))]), data[tagBytes+size:]
	switch form, n := head&(1<<formBits-1), head>>formBits; {
	case form == hasCoreText && n < uint64(len(coreTexts)):
		e.text = coreTexts[n]
	case form == hasCoreText, n > uint64(len(rest)), form == hasAmount && n < currencyBytes:
		return nil, ""
	case form == hasAmount:
		e.marks, e.text, rest = inCurrency(rest[:currencyBytes]), rest[currencyBytes:n], rest[n:]
	case form == hasText:
		e.text, rest = rest[:n], rest[n:]
	default:
		for range n {
			var child *element
			if child, rest = readElement(rest, coreTexts); child == nil {
				return nil, ""
			}
			e.children = append(e.children, child)
		}
	}
	return e, rest
}
