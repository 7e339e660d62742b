package escape

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"regexp"
	"strconv"
	"testing"
	"unicode/utf8"
)

var cells = map[string]string{
	`Invoice "7", café; 50% off`: `Invoice "7", café; 50% off`, `C:\users\o'brien`: `C:\users\o'brien`, "'t Hooft a=b": "'t Hooft a=b",
	"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@A1": "'@A1", " =1": "' =1", "'=1": "''=1", "＝1": "'＝1",
	"\t=1": `\u0009=1`, "\r=1": `\u000d=1`, "a;=1;b": `a\u003b=1;b`,
	"INV17\x00": `INV17\u0000`, `INV17\u0000`: `INV17\u005cu0000`, "\\\x00": `\\u0000`,
	"a\n\\.\nb": `a\u000a\.\u000ab`, "\x1b[2J\u009b\u202e": `\u001b[2J\u009b\u202e`,
}

func cellOf(t *testing.T, text string) string {
	row, err := csv.NewReader(bytes.NewReader(AppendCell(nil, text))).Read()
	if err != nil || len(row) != 1 {
		t.Fatalf("%q is read as %q: %v", text, row, err)
	}
	return row[0]
}

func TestOnlyTextThatWouldActIsEscapedInACell(t *testing.T) {
	for text, want := range cells {
		if got := cellOf(t, text); got != want {
			t.Errorf("%q became %q, not %q", text, got, want)
		}
	}
}

// The cell is undone as the auditors' guide says.
func FuzzACellGivesItsTextBack(f *testing.F) {
	for text := range cells {
		f.Add(text)
	}
	apostrophe, codes := regexp.MustCompile(`^'(['" ]*[-=+@－＝＋＠])`), regexp.MustCompile(`\\u[0-9a-f]{4}`)
	f.Fuzz(func(t *testing.T, text string) {
		got := codes.ReplaceAllStringFunc(apostrophe.ReplaceAllString(cellOf(t, text), "$1"), func(code string) string {
			r, _ := strconv.ParseUint(code[2:], 16, 16)
			return string(rune(r))
		})
		if utf8.ValidString(text) && got != text {
			t.Errorf("%q came back as %q", text, got)
		}
	})
}

func TestATerminalIsGivenNoCommands(t *testing.T) {
	const text = "é\t\x1b[2J\r\x7f\u009b\u202e\n"
	if got, want := Terminal(text), "é\t"+`\u001b[2J\u000d\u007f\u009b\u202e`+"\n"; got != want {
		t.Errorf("got %q, not %q", got, want)
	}
	if got := TerminalXML("<a>\u009b</a>\n"); got != "<a>&#x9B;</a>\n" {
		t.Errorf("the XML became %q", got)
	}
	var back string
	encoded, _ := json.Marshal(text)
	if err := json.Unmarshal([]byte(Terminal(string(encoded))), &back); err != nil || back != text {
		t.Errorf("the JSON gives %q: %v", back, err)
	}
}
