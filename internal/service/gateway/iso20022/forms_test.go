package iso20022

import (
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestAMatcherAgreesWithItsRegularExpression(t *testing.T) {
	forms := []string{ibanForm, `a?b`, `(ab)?c?`, `(?i)ab`, `[é]x`, `[^a]`, `a|b?`}
	for line := range strings.Lines(schemaText) {
		if words := strings.Fields(line); len(words) == 3 && words[1] == "~" {
			forms = append(forms, words[2])
		}
	}
	for _, form := range forms {
		quick, general := matcher(form), regexp.MustCompile("^(?:"+form+")$")
		rapid.Check(t, func(t *rapid.T) {
			text := rapid.StringMatching(form).Draw(t, "text")
			from := rapid.IntRange(0, len(text)).Draw(t, "from")
			to := rapid.IntRange(from, min(from+3, len(text))).Draw(t, "to")
			for _, text := range []string{text, text[:from], text[:from] + rapid.StringMatching(`[-0aA é\n]{0,2}`).Draw(t, "put") + text[to:]} {
				if quick(text) != general.MatchString(text) {
					t.Fatalf("%s: they differ on %q", form, text)
				}
			}
		})
	}
}
