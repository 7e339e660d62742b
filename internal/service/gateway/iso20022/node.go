package iso20022

import (
	"fmt"
	"strconv"
	"strings"
)

// node is a place in a tree, where there may be no element. The nodes under it share its first fault, so
// that a reader can take all that it needs and then look once.
type node struct {
	*element
	fault **Fault
	// The path to it is in parts, of which the last may be empty. They are joined only for a fault, since that costs more than the search.
	start string
	steps [2]string
}

// nodeAt returns the first node of a search.
func nodeAt(e *element, path string, fault **Fault) node {
	return node{element: e, fault: fault, start: path}
}

func (n node) path() string {
	switch {
	case n.steps[0] == "":
		return n.start
	case n.steps[1] == "":
		return n.start + "/" + n.steps[0]
	}
	return n.start + "/" + n.steps[0] + "/" + n.steps[1]
}

// below returns the place at a path from this one, with no element.
func (n node) below(path string) node {
	switch n.element = nil; {
	case n.steps[0] == "":
		n.steps[0] = path
	case n.steps[1] == "":
		n.steps[1] = path
	default:
		n.start, n.steps = n.path(), [2]string{path}
	}
	return n
}

// rooted returns the same place with its path joined, for one from which every transaction searches.
func (n node) rooted() node { return nodeAt(n.element, n.path(), n.fault) }

// blaming returns the same place, with another's fault.
func (n node) blaming(fault **Fault) node {
	n.fault = fault
	return n
}

// failBy takes a fault whose path begins below the node.
func (n node) failBy(fault *Fault) {
	nodeAt(nil, n.path()+fault.Path, n.fault).failf("%s", fault.Reason)
}

func (n node) present() bool { return n.element != nil }

func (n node) failf(format string, args ...any) { n.rejectf(BadFormat, format, args...) }

func (n node) rejectf(code, format string, args ...any) {
	if *n.fault == nil {
		*n.fault = &Fault{code, n.path(), fmt.Sprintf(format, args...)}
	}
}

// or returns the first of the two that is present. A fault in it is one of n's.
func (n node) or(other node) node {
	if !n.present() && other.present() {
		return other.blaming(n.fault)
	}
	return n
}

// all returns the children with a name.
func (n node) all(name string) (found []node) {
	if !n.present() {
		return nil
	}
	for _, child := range n.children {
		if child.name != name {
			continue
		}
		found = append(found, nodeAt(child, n.path()+"/"+name+"["+strconv.Itoa(len(found)+1)+"]", n.fault))
		if child.space() != n.space() {
			found[len(found)-1].failf(otherNamespace)
		}
	}
	return found
}

// at follows a path on which no element may be repeated.
func (n node) at(path string) node {
	e := n.element
	for start, end := 0, 0; start < len(path) && e != nil; start = end + 1 {
		if end = start + strings.IndexByte(path[start:], '/'); end < start {
			end = len(path)
		}
		parent, name := e, path[start:end]
		e = nil
		for _, child := range parent.children {
			switch {
			case child.name != name:
			case e != nil:
				n.below(path[:end]).failf("this element is repeated")
			default:
				if e = child; child.space() != parent.space() {
					n.below(path[:end]).failf(otherNamespace)
				}
			}
		}
	}
	n = n.below(path)
	n.element = e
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
	return n.text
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
func (n node) quiet() node { return n.blaming(new(*Fault)) }
