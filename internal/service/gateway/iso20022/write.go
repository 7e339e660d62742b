package iso20022

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"slices"
	"strings"
	"time"
)

// These build the elements of a message that is written. Each returns nil for what has no contents, and skips
// any child that is nil, so a caller can list all that the schema allows, in the schema's order.

func leaf(name, text string) *element {
	if text == "" {
		return nil
	}
	return nest(name, &element{text: []byte(text)})
}

func branch(name string, children ...*element) *element {
	children = slices.DeleteFunc(slices.Clone(children), func(child *element) bool { return child == nil })
	if len(children) == 0 {
		return nil
	}
	return nest(name, &element{children: children})
}

// empty is for what the schema requires, and nobody has said.
func empty(name string) *element { return nest(name, new(element)) }

// nest gives an element the last name of a path, and puts it inside the others.
func nest(path string, e *element) *element {
	outer, rest, nested := strings.Cut(path, "/")
	if nested {
		e = &element{children: []*element{nest(rest, e)}}
	}
	e.name.Local = outer
	return e
}

func (a amount) element(name string) *element {
	e := leaf(name, a.Value)
	e.currency = a.Currency
	return e
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

func logTime(nanoseconds int64) time.Time { return time.Unix(0, nanoseconds).UTC() }

// document returns a whole message of a definition, such as pacs.002.001.10.
func document(definition string, body *element) []byte {
	var out bytes.Buffer
	out.Grow(body.weight() + 256)
	fmt.Fprintf(&out, "%s<Document xmlns=\"%s%s\">\n", xml.Header, namespacePrefix, definition)
	body.write(&out, 1)
	out.WriteString("</Document>\n")
	return out.Bytes()
}

// Page returns some messages in one envelope.
func Page(messages [][]byte) []byte {
	parts := append(make([][]byte, 0, len(messages)+2), []byte(xml.Header+"<Messages>\n"))
	for _, message := range messages {
		parts = append(parts, message[len(xml.Header):])
	}
	return bytes.Join(append(parts, []byte("</Messages>\n")), nil)
}

// asWritten returns a text as a reader of a message gets it: what XML cannot carry is written as the replacement character.
func asWritten(text string) string {
	return strings.Map(func(r rune) rune {
		if r < ' ' && r != '\t' && r != '\n' && r != '\r' || r == 0xFFFE || r == 0xFFFF {
			return '\uFFFD'
		}
		return r
	}, text)
}

func (e *element) write(out *bytes.Buffer, depth int) {
	indent := strings.Repeat("  ", depth)
	writeAll(out, indent, "<", e.name.Local)
	if e.currency != "" {
		fmt.Fprintf(out, " Ccy=%q", e.currency)
	}
	out.WriteString(">")
	_ = xml.EscapeText(out, e.text) // a buffer takes everything
	if len(e.children) > 0 {
		out.WriteString("\n")
		for _, child := range e.children {
			child.write(out, depth+1)
		}
		out.WriteString(indent)
	}
	writeAll(out, "</", e.name.Local, ">\n")
}

func writeAll(out *bytes.Buffer, texts ...string) {
	for _, text := range texts {
		out.WriteString(text)
	}
}
