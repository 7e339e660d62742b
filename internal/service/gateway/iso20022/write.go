package iso20022

import (
	"bytes"
	"encoding/xml"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// These build the elements of a message that is written. Each returns nil for what has no contents, and skips
// any child that is nil, so a caller can list all that the schema allows, in the schema's order.

func leaf(name, text string) *element {
	if text == "" {
		return nil
	}
	return nest(name, &element{text: text})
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
	e.name = outer
	return e
}

func (a amount) element(name string) *element {
	e := leaf(name, a.Value)
	e.marks = inCurrency(a.Currency)
	return e
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

func logTime(nanoseconds int64) time.Time { return time.Unix(0, nanoseconds).UTC() }

// document returns a whole message of a definition, such as pacs.002.001.10.
func document(definition string, body *element) []byte {
	out := append(make([]byte, 0, body.weight()+256), xml.Header+`<Document xmlns="`+namespacePrefix...)
	out = append(append(out, definition...), "\">\n"...)
	return append(body.appendXML(out, 1), "</Document>\n"...)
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

func (e *element) appendXML(out []byte, depth int) []byte {
	indent := strings.Repeat(" ", 2*depth)
	out = append(append(append(out, indent...), '<'), e.name...)
	if e.currency() != "" {
		out = strconv.AppendQuote(append(out, " Ccy="...), e.currency())
	}
	out = appendEscaped(append(out, '>'), e.text)
	if len(e.children) > 0 {
		out = append(out, '\n')
		for _, child := range e.children {
			out = child.appendXML(out, depth+1)
		}
		out = append(out, indent...)
	}
	return append(append(append(out, "</"...), e.name...), ">\n"...)
}

// written is about the most bytes that an element takes in a message, some levels below its transaction.
func (e *element) written(depth int) int {
	const transactionDepth, marks, escape = 3, len("<></>\n\n") + len(` Ccy="EUR"`), len("&#34;")
	size := 4*(transactionDepth+depth) + 2*len(e.name) + marks + len(e.text)
	valid := utf8.ValidString(e.text)
	for i := range len(e.text) {
		if c := e.text[i]; !valid || c < ' ' || strings.IndexByte(`<>&"'`, c) >= 0 {
			size += escape - 1
		}
	}
	for _, child := range e.children {
		size += child.written(depth + 1)
	}
	return size
}

func appendEscaped(out []byte, text string) []byte {
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '<' || c == '>' || c == '&' || c == '"' || c == '\'' {
			escaped := bytes.NewBuffer(out)
			_ = xml.EscapeText(escaped, []byte(text)) // a buffer takes everything
			return escaped.Bytes()
		}
	}
	return append(out, text...)
}
