package iso20022

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// matcher returns a test of whether a whole text has a form, which is a regular expression. A payment has a dozen such texts, and
// each is tested several times. So the two kinds of form that nearly all have are tested directly, ten times as fast.
func matcher(form string) func(text string) bool {
	if words := strings.Split(form, "|"); !slices.ContainsFunc(words, func(word string) bool { return regexp.QuoteMeta(word) != word }) {
		return func(text string) bool { return slices.Contains(words, text) }
	}
	general := regexp.MustCompile("^(?:" + form + ")$")
	parsed, _ := syntax.Parse(form, syntax.Perl) // it has compiled
	var t template
	if !t.add(parsed.Simplify()) {
		return general.MatchString
	}
	return t.matches
}

// A template says which characters of ASCII each place of a text may have, and at which lengths the text may end.
type template struct {
	places [][256]bool
	ends   []int // besides that after the last place
	closed bool  // an optional part has ended, so nothing may follow
}

// add reports whether a template can stand for an expression: a row of characters and classes, whose end may be optional.
func (t *template) add(e *syntax.Regexp) bool {
	switch {
	case t.closed || e.Flags&syntax.FoldCase != 0:
		return false
	case e.Op == syntax.OpCharClass:
		return t.addPlace(e.Rune...)
	case e.Op == syntax.OpLiteral:
		return !slices.ContainsFunc(e.Rune, func(r rune) bool { return !t.addPlace(r, r) })
	case e.Op == syntax.OpConcat, e.Op == syntax.OpCapture:
		return !slices.ContainsFunc(e.Sub, func(part *syntax.Regexp) bool { return !t.add(part) })
	case e.Op == syntax.OpQuest:
		t.ends = append(t.ends, len(t.places))
		t.closed = t.add(e.Sub[0])
		return t.closed
	}
	return false
}

// addPlace takes the first and the last character of each range.
func (t *template) addPlace(ranges ...rune) bool {
	var place [256]bool
	for pair := range slices.Chunk(ranges, 2) {
		if pair[1] >= utf8.RuneSelf {
			return false
		}
		for r := pair[0]; r <= pair[1]; r++ {
			place[r] = true
		}
	}
	t.places = append(t.places, place)
	return true
}

func (t *template) matches(text string) bool {
	if len(text) != len(t.places) && !slices.Contains(t.ends, len(text)) {
		return false
	}
	for i := range len(text) {
		if !t.places[i][text[i]] {
			return false
		}
	}
	return true
}
