package iso20022

import (
	"encoding/xml"
	"slices"
)

// marks are what an element has besides a name and contents. Few have any once they are normalized, so they are kept apart, which
// takes two fifths off a tree. They are nil if all are empty, and never change.
type marks struct {
	namespace string
	ccy       string // its attribute of that name
	other     string // the name of any other attribute that says something
}

func marked(m marks) *marks {
	if m == (marks{}) {
		return nil
	}
	return new(m)
}

func inCurrency(code string) *marks { return marked(marks{ccy: code}) }

func (m *marks) value() marks {
	if m == nil {
		return marks{}
	}
	return *m
}

func (m *marks) space() string     { return m.value().namespace }
func (m *marks) currency() string  { return m.value().ccy }
func (m *marks) attribute() string { return m.value().other }

// within returns the marks without a message's own namespace. Any other is only told from that.
func (m *marks) within(namespace string) *marks {
	own := m.value()
	if own.namespace = ""; m.space() != namespace {
		own.namespace = "other"
	}
	return marked(own)
}

const schemaInstance = "http://www.w3.org/2001/XMLSchema-instance"

// schemaHints are the attributes that only tell a validator where to look.
var schemaHints = []string{"schemaLocation", "noNamespaceSchemaLocation", "type"}

// marksOf returns those of a start tag. Most are the same as the parent's, and are then shared.
func marksOf(start xml.StartElement, parent *marks) (*marks, *Fault) {
	if len(start.Attr) > maxAttributes {
		return nil, faultf("an element has at most %d attributes", maxAttributes)
	}
	m := marks{namespace: start.Name.Space}
	for i, attribute := range start.Attr {
		for _, earlier := range start.Attr[:i] {
			if earlier.Name == attribute.Name {
				return nil, faultf("element %.40s repeats an attribute", start.Name.Local)
			}
		}
		switch name := attribute.Name; {
		case name == xml.Name{Local: "Ccy"} && attribute.Value != "":
			m.ccy = attribute.Value
		case name == xml.Name{Local: "xmlns"}, name.Space == "xmlns", name.Space == schemaInstance && slices.Contains(schemaHints, name.Local):
		default:
			m.other = name.Local
		}
	}
	if m == parent.value() {
		return parent, nil
	}
	return marked(m), nil
}
