package iso20022

import (
	"cmp"
	_ "embed"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// An edition is a year's release of the standard. It is known by the version of its pacs.008.
type edition int

// A message is written in the first of these editions that can say all of it.
const (
	firstEdition edition = 8
	lastEdition  edition = 13
)

// elementType says what an element may hold: either members, or text.
type elementType struct {
	members []member // in the standard's order
	choice  bool     // exactly one of the members is there

	places   [nameClasses][]int // of the members, by the class of their names
	required []int

	valid    func(text string) bool
	expected string // what valid takes, in words
	trimmed  bool   // space around the text means nothing
	isAmount bool   // it has the attribute Ccy
}

type member struct {
	name         string
	of           *elementType
	required     bool
	most         int
	since, until edition
}

const nameClasses = 32

// classOf is a hash that tells most members of a type apart. A map took longer than a search of them all.
func classOf(name string) int {
	if name == "" {
		return 0
	}
	return (int(name[0]) + 5*len(name)) % nameClasses
}

func (t *elementType) add(members ...member) *elementType {
	for _, m := range members {
		class := classOf(m.name)
		if t.places[class] = append(t.places[class], len(t.members)); m.required {
			t.required = append(t.required, len(t.members))
		}
		t.members = append(t.members, m)
	}
	return t
}

func (m *member) in(ed edition) bool { return m.since <= ed && ed <= m.until }

//go:embed schema.txt
var schemaText string

// schema has the types of schema.txt by name.
var schema = parseSchema(schemaText)

func parseSchema(text string) map[string]*elementType {
	types := builtInTypes()
	named := func(name string) *elementType {
		if types[name] == nil {
			types[name] = new(elementType)
			if most, err := strconv.Atoi(name); err == nil {
				types[name].expected = "text of at most " + name + " characters"
				types[name].valid = func(text string) bool { return len(text) <= most || utf8.RuneCountInString(text) <= most }
			}
		}
		return types[name]
	}
	number := func(digits string, otherwise int) int {
		n, _ := strconv.Atoi(digits)
		return cmp.Or(n, otherwise)
	}
	memberForm := regexp.MustCompile(`^(\w+)(!?)(\*?)(\d*):(\w+)(?:@(\d*)-(\d*))?$`)
	for line := range strings.Lines(strings.ReplaceAll(text, "\n ", " ")) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		t := named(words[0])
		if words[1] == "~" {
			t.valid, t.expected = matcher(words[2]), "text of the form "+words[2]
			continue
		}
		t.choice = words[1] == "|"
		for _, word := range words[2:] {
			parts := memberForm.FindStringSubmatch(word)
			m := member{parts[1], named(parts[5]), parts[2] != "", 1, edition(number(parts[6], 0)), edition(number(parts[7], math.MaxInt))}
			if parts[3] != "" {
				m.most = number(parts[4], math.MaxInt)
			}
			t.add(m)
		}
	}
	return types
}

func builtInTypes() map[string]*elementType {
	simple := func(expected string, valid func(string) bool) *elementType {
		return &elementType{valid: valid, expected: expected, trimmed: true}
	}
	decimal := func(digits, fraction int) *elementType {
		return simple(fmt.Sprintf("a number of at most %d digits, with at most %d after the point", digits, fraction), func(text string) bool {
			whole, part, valid := splitDecimal(text)
			after := len(strings.TrimRight(part, "0"))
			return valid && len(whole)+len(part) > 0 && after <= fraction && len(strings.TrimLeft(whole, "0"))+after <= digits
		})
	}
	money := decimal(maxDigits, 5)
	money.isAmount = true
	return map[string]*elementType{
		"amount": money, "rate": decimal(11, 10), "decimal": decimal(maxDigits, 17), "integer": decimal(maxDigits, 0),
		"text":     simple("text", func(string) bool { return true }),
		"boolean":  simple("true or false", matcher("true|false|1|0")),
		"date":     simple("a date such as 2030-01-31", func(text string) bool { return parseDate(text).valid }),
		"time":     simple("a time such as 17:00:00Z", func(text string) bool { return parseStamp("2030-01-31T" + text).valid }),
		"dateTime": simple("a time such as 2030-01-31T17:00:00Z", func(text string) bool { return parseStamp(text).valid }),
	}
}

var isCurrency = matcher("[A-Z]{3}")

// fit returns the first edition, up to a last, in which an element is of the type. If there is none, the fault is the last
// one's, with a path that begins below the element.
func (t *elementType) fit(e *element, last edition) (ed edition, fault *Fault) {
	for ed = firstEdition; ; ed++ {
		if fault = t.check(e, ed); fault == nil || ed >= last {
			return ed, fault
		}
	}
}

// usualMembers are counted on the stack.
const usualMembers = 160

// check looks at every element, attribute and character, so that what nobody has thought of is a fault.
func (t *elementType) check(e *element, ed edition) *Fault {
	switch {
	case e.attribute() != "":
		return malformed("/@"+e.attribute(), "this attribute is neither obeyed nor carried; leave it out")
	case t.isAmount && !isCurrency(e.currency()), !t.isAmount && e.currency() != "":
		return malformed("/@Ccy", "an amount has this attribute, as three capital letters, and nothing else has it")
	case t.valid != nil:
		return t.checkText(e)
	case len(strings.TrimSpace(e.text)) > 0:
		return malformed("", "this element must hold other elements, and no text")
	}
	counts := append(make([]int32, 0, usualMembers), make([]int32, len(t.members))...)
	for _, child := range e.children {
		name := child.name
		i := t.placeIn(name, ed)
		if child.space() != "" {
			return malformed("/"+name, otherNamespace)
		}
		if i < 0 {
			return malformed("/"+name, "this element is neither obeyed nor carried in this version; leave it out")
		}
		if counts[i]++; int(counts[i]) > t.members[i].most {
			return malformed("/"+name, "this element is repeated too often")
		}
		if fault := t.members[i].of.check(child, ed); fault != nil {
			fault.Path = "/" + name + fault.Path
			return fault
		}
	}
	if t.choice && len(e.children) != 1 {
		return malformed("", "give this in one way only")
	}
	for _, i := range t.required {
		if m := &t.members[i]; m.in(ed) && counts[i] == 0 {
			return malformed("/"+m.name, "this element is required")
		}
	}
	return nil
}

func (t *elementType) checkText(e *element) *Fault {
	text := e.text
	if t.trimmed {
		text = strings.Trim(text, xmlSpace)
	}
	if len(e.children) > 0 || len(text) == 0 {
		return malformed("", onlyText)
	}
	if !t.valid(text) {
		return malformed("", "give "+t.expected)
	}
	return nil
}

func malformed(path, reason string) *Fault {
	return &Fault{BadFormat, fmt.Sprintf("%.70s", path), reason}
}

// place returns where a member stands in the standard's order, or -1.
func (t *elementType) place(name string) int {
	return t.placeIn(name, 0)
}

// placeIn is place in one edition, unless that is zero.
func (t *elementType) placeIn(name string, ed edition) int {
	for _, i := range t.places[classOf(name)] {
		if m := &t.members[i]; m.name == name && (ed == 0 || m.in(ed)) {
			return i
		}
	}
	return -1
}

// arranged returns an element that fits an edition, in the standard's order. It copies what it changes.
func (t *elementType) arranged(e *element, ed edition) *element {
	type placed struct {
		*element
		place int
	}
	text, children, same := e.text, make([]placed, 0, usualChildren), true
	if t.trimmed || t.valid == nil {
		text = strings.TrimSpace(text)
	}
	for k, child := range e.children {
		i := t.placeIn(child.name, ed)
		children = append(children, placed{t.members[i].of.arranged(child, ed), i})
		same = same && children[k].element == child && (k == 0 || children[k-1].place <= i)
	}
	if same && len(text) == len(e.text) {
		return e
	}
	slices.SortStableFunc(children, func(a, b placed) int { return a.place - b.place })
	out := &element{name: e.name, marks: e.marks, text: text, children: make([]*element, len(children))}
	for k := range children {
		out.children[k] = children[k].element
	}
	return out
}
