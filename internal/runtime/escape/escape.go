// Package escape writes text that others chose so that no terminal, database or spreadsheet takes it for anything else.
package escape

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
)

// acts reports whether a character ends a line, commands a terminal, reorders the text after it, or cannot be stored.
func acts(r rune) bool {
	return unicode.IsControl(r) || '\u2028' <= r && r <= '\u202e' || '\u2066' <= r && r <= '\u2069' || r == '\ufffe' || r == '\uffff'
}

const coded = `\u%04x`

// Terminal returns lines of output with each character that acts, but for tabs and line feeds, as \u and four
// hexadecimal digits. JSON that has no carriage return between its values means the same afterwards.
func Terminal(lines string) string { return replace(lines, coded) }

// TerminalXML is Terminal for an XML document, which means the same afterwards.
func TerminalXML(document string) string { return replace(document, "&#x%X;") }

func replace(lines, format string) string {
	var text strings.Builder
	for _, r := range lines {
		if acts(r) && r != '\t' && r != '\n' {
			fmt.Fprintf(&text, format, r)
		} else {
			text.WriteRune(r)
		}
	}
	return text.String()
}

var code = regexp.MustCompile(`^\\u[0-9a-f]{4}`)

// AppendCell appends a quoted CSV cell. docs/audit/auditors.md has the rules, and how to undo them.
func AppendCell(row []byte, text string) []byte {
	row = append(row, '"')
	if isFormula(text) {
		row = append(row, '\'')
	}
	for i, r := range text {
		switch {
		case r == '"':
			row = append(row, `""`...)
		case acts(r), r == '\\' && code.MatchString(text[i:]), r == ';' && isFormula(text[i+1:]): // many spreadsheets split rows at semicolons
			row = fmt.Appendf(row, coded, r)
		default:
			row = append(row, string(r)...)
		}
	}
	return append(row, '"')
}

// isFormula looks past what a spreadsheet may trim, and past apostrophes, so that one which was added can be told from the text's own.
func isFormula(text string) bool {
	for _, r := range text {
		if r != ' ' && r != '\'' && r != '"' {
			return strings.ContainsRune("=+-@＝＋－＠", r)
		}
	}
	return false
}
