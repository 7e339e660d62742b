package iso20022

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

// Bounds on a message. Together they bound the memory and time that reading one can take.
const (
	MaxBytes        = 1 << 20
	MaxTransactions = 1000
	maxElements     = 1 << 16
	maxDepth        = 32
	maxAttributes   = 32 // an envelope may declare many namespaces
	// maxShared bounds the weight of the parts that every transaction reads, times the number of transactions.
	maxShared = 16 << 20
	// A report can be so many times larger than any message, since each status may repeat the reasons in a payee's memo.
	reportFactor = 32
)

// Fault says what is wrong with a message, or with one of its transactions.
type Fault struct {
	Code   string // from the standard's list of reasons for a status
	Path   string // of the element at fault, if there is one
	Reason string
}

func (f *Fault) Error() string { return strings.TrimPrefix(f.Path+": "+f.Reason, ": ") }

func faultf(format string, args ...any) *Fault { return &Fault{Reason: fmt.Sprintf(format, args...)} }

// element is a part of a message. Messages are read into a tree, and not straight into structs, because the
// standard library would take the last of two amounts without a word.
type element struct {
	name      xml.Name
	currency  string // its Ccy attribute
	attribute string // the name of any other that says something
	text      []byte
	children  []*element
}

// readTree returns a nameless element whose children are the roots of some well-formed XML. There may be several,
// since a business header can come before its document with no envelope around them.
func readTree(data []byte) (*element, *Fault) { return readTreeWithin(data, MaxBytes, maxElements) }

func readTreeWithin(data []byte, mostBytes, mostElements int) (*element, *Fault) {
	if len(data) > mostBytes {
		return nil, faultf("a message has at most %d bytes", mostBytes)
	}
	if bytes.IndexByte(data[:min(len(data), 4)], 0) >= 0 {
		return nil, faultf("the message is in UTF-16 or UTF-32, and only UTF-8 is read")
	}
	decoder := xml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.CharsetReader = asUTF8
	top := new(element)
	open, count := []*element{top}, 0
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, faultf("the message is not well-formed XML: %.200v", err)
		}
		current := open[len(open)-1]
		switch token := token.(type) {
		case xml.Directive:
			return nil, faultf("a message may have no DOCTYPE, and so declare no entities")
		case xml.ProcInst:
			if token.Target != "xml" || count > 0 {
				return nil, faultf("a message may have no processing instructions")
			}
		case xml.CharData:
			current.text = append(current.text, token...)
		case xml.EndElement:
			open = open[:len(open)-1]
		case xml.StartElement:
			count++
			if count > mostElements || len(open) > maxDepth {
				return nil, faultf("a message has at most %d elements, and at most %d levels", mostElements, maxDepth)
			}
			child, fault := newElement(token)
			if fault != nil {
				return nil, fault
			}
			current.children, open = append(current.children, child), append(open, child)
		}
	}
	if len(bytes.TrimSpace(top.text)) > 0 {
		return nil, faultf("the body must be XML and nothing else")
	}
	return top, nil
}

// asUTF8 takes the encodings that need no conversion, by the names that XML libraries give them.
func asUTF8(encoding string, text io.Reader) (io.Reader, error) {
	if !slices.Contains([]string{"us-ascii", "ascii", "utf8"}, strings.ToLower(encoding)) {
		return nil, errors.New("only UTF-8 is read")
	}
	return text, nil
}

const (
	schemaInstance = "http://www.w3.org/2001/XMLSchema-instance"
	xmlSpace       = " \t\r\n"

	onlyText       = "this element must hold text, and only text"
	otherNamespace = "this element is in another namespace than the message"
)

// schemaHints are the attributes that only tell a validator where to look.
var schemaHints = []string{"schemaLocation", "noNamespaceSchemaLocation", "type"}

func newElement(start xml.StartElement) (*element, *Fault) {
	if len(start.Attr) > maxAttributes {
		return nil, faultf("an element has at most %d attributes", maxAttributes)
	}
	e := &element{name: start.Name}
	for i, attribute := range start.Attr {
		for _, earlier := range start.Attr[:i] {
			if earlier.Name == attribute.Name {
				return nil, faultf("element %.40s repeats an attribute", start.Name.Local)
			}
		}
		switch name := attribute.Name; {
		case name == xml.Name{Local: "Ccy"} && attribute.Value != "":
			e.currency = attribute.Value
		case name == xml.Name{Local: "xmlns"}, name.Space == "xmlns", name.Space == schemaInstance && slices.Contains(schemaHints, name.Local):
		default:
			e.attribute = name.Local
		}
	}
	return e, nil
}

// find returns the outermost elements that have a name, in any namespace.
func (e *element) find(name string) (found []*element) {
	for _, child := range e.children {
		if child.name.Local == name {
			found = append(found, child)
		} else {
			found = append(found, child.find(name)...)
		}
	}
	return found
}

// named returns the children with a name. Like child and contains, it may be called on nil.
func (e *element) named(name string) (found []*element) {
	for i := 0; e != nil && i < len(e.children); i++ {
		if e.children[i].name.Local == name {
			found = append(found, e.children[i])
		}
	}
	return found
}

// child returns the first of them, or nil.
func (e *element) child(name string) *element {
	for i := 0; e != nil && i < len(e.children); i++ {
		if e.children[i].name.Local == name {
			return e.children[i]
		}
	}
	return nil
}

// take removes the children with some names, and returns them. It leaves alone a list that another element shares.
func (e *element) take(names ...string) (taken []*element) {
	if !slices.ContainsFunc(e.children, func(child *element) bool { return slices.Contains(names, child.name.Local) }) {
		e.children = slices.Clip(e.children)
		return nil
	}
	kept := make([]*element, 0, len(e.children))
	for _, child := range e.children {
		if slices.Contains(names, child.name.Local) {
			taken = append(taken, child)
		} else {
			kept = append(kept, child)
		}
	}
	e.children = kept
	return taken
}

// add appends those that are not nil.
func (e *element) add(children ...*element) {
	e.children = slices.Grow(e.children, len(children))
	for _, child := range children {
		if child != nil {
			e.children = append(e.children, child)
		}
	}
}

// fill adds those whose names no child has had.
func (e *element) fill(children ...*element) {
	before := element{children: e.children}
	for _, child := range children {
		if child != nil && before.child(child.name.Local) == nil {
			e.add(child)
		}
	}
}

// holdsOnly reports whether an element has nothing but children with some names.
func (e *element) holdsOnly(names []string) bool {
	return e.name.Space+e.currency+e.attribute == "" && len(bytes.TrimSpace(e.text)) == 0 &&
		!slices.ContainsFunc(e.children, func(child *element) bool { return !slices.Contains(names, child.name.Local) })
}

// contains reports whether an element says all that another does, in the same order.
func (e *element) contains(other *element) bool {
	if e == nil || e.name.Local != other.name.Local || e.currency != other.currency || !bytes.Equal(e.text, other.text) {
		return false
	}
	missing := other.children
	for _, child := range e.children {
		if len(missing) > 0 && child.contains(missing[0]) {
			missing = missing[1:]
		}
	}
	return len(missing) == 0
}

// walk visits each element that has text, with its path.
func (e *element) walk(parent string, visit func(path string, e *element)) {
	path := parent + "/" + e.name.Local
	if len(e.text) > 0 {
		visit(path, e)
	}
	for _, child := range e.children {
		child.walk(path, visit)
	}
}

// weight is about the bytes that an element takes in a message.
func (e *element) weight() int {
	const tags = 32
	weight := tags + len(e.text) + len(e.currency) + len(e.name.Local)
	for _, child := range e.children {
		weight += child.weight()
	}
	return weight
}

// node is a place in a tree, where there may be no element. The nodes under it share its first fault, so
// that a reader can take all that it needs and then look once.
type node struct {
	*element
	path  string
	fault **Fault
}

func (n node) present() bool { return n.element != nil }

func (n node) failf(format string, args ...any) { n.rejectf(BadFormat, format, args...) }

func (n node) rejectf(code, format string, args ...any) {
	if *n.fault == nil {
		*n.fault = &Fault{code, n.path, fmt.Sprintf(format, args...)}
	}
}

// or returns the first of the two that is present. A fault in it is one of n's.
func (n node) or(other node) node {
	if !n.present() && other.present() {
		return node{other.element, other.path, n.fault}
	}
	return n
}

// all returns the children with a name.
func (n node) all(name string) (found []node) {
	if !n.present() {
		return nil
	}
	for _, child := range n.children {
		if child.name.Local != name {
			continue
		}
		found = append(found, node{child, n.path + "/" + name + "[" + strconv.Itoa(len(found)+1) + "]", n.fault})
		if child.name.Space != n.name.Space {
			found[len(found)-1].failf(otherNamespace)
		}
	}
	return found
}

// at follows a path on which no element may be repeated.
func (n node) at(path string) node {
	whole := n.path + "/" + path
	for rest := path; rest != "" && n.present(); {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		next := node{nil, whole[:len(n.path)+1+len(name)], n.fault}
		for _, child := range n.children {
			switch {
			case child.name.Local != name:
			case next.present():
				next.failf("this element is repeated")
			default:
				if next.element = child; child.name.Space != n.name.Space {
					next.failf(otherNamespace)
				}
			}
		}
		n = next
	}
	n.path = whole
	return n
}

// optional returns the text of an element, which is empty only if there is no such element.
func (n node) optional() string {
	if !n.present() {
		return ""
	}
	if len(n.children) > 0 || len(n.text) == 0 {
		n.failf(onlyText)
	}
	return string(n.text)
}

func (n node) required() string {
	if !n.present() {
		n.failf("this element is required")
	}
	return n.optional()
}

// word is optional for a code or a number, around which space means nothing.
func (n node) word() string { return strings.TrimSpace(n.optional()) }

// quiet returns a node whose faults count for nothing.
func (n node) quiet() node { return node{n.element, n.path, new(*Fault)} }
