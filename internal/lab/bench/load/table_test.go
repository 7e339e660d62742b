package load

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	shape = "# processors=2 accounts=101\n"
	plain = "at_us,key,from,to,amount\n0,17,0:4,1:9,250\n1500,18,1:2,0:3,1200\n"
)

func TestATraceReadsTheSameHoweverItWasSaved(t *testing.T) {
	_, want, _ := readTrace(shape + plain)
	each := func(pattern, with string) string { return regexp.MustCompile(pattern).ReplaceAllString(plain, with) }
	reversed := each(`(.*),(.*),(.*),(.*),(.*)`, "$5,$4,$3,$2,$1")
	for name, text := range map[string]string{
		"a byte order mark":     "\ufeff" + shape + plain,
		"UTF-16":                "\xff\xfe" + strings.Join(strings.Split(shape+plain, ""), "\x00") + "\x00",
		"CRLF":                  shape + each("\n", "\r\n"),
		"quotes":                `"# processors=2 accounts=101","","","",""` + "\n" + each(`[^,\n]+`, `"$0"`),
		"semicolons":            "# processors=2 accounts=101;;;;\n" + each(",", ";"),
		"tabs":                  shape + each(",", "\t"),
		"spaces and capitals":   shape + strings.ToUpper(each(",", " , ")),
		"reordered":             shape + reversed,
		"a heading as comment":  shape + "# " + reversed,
		"no heading":            shape + each(`at_us.*\n`, ""),
		"the shape second":      each(`at_us.*\n`, "${0}"+shape),
		"a column of remarks":   shape + each(`.+`, "# 1,$0"),
		"a trailing separator":  shape + each(`0\n`, "0,\n"),
		"blank rows and prose":  shape + each("\n", "\n,,,,\n  \n# a, b, c, d, e\n"),
		"no end to a last line": shape + strings.TrimSpace(plain),
	} {
		trace, rows, err := readTrace(text)
		if err != nil || len(rows) != 2 || !slices.Equal(rows, want) || trace.Accounts == nil || *trace.Accounts != 101 {
			t.Errorf("%s: rows %v, error %v", name, rows, err)
		}
	}
}

func TestATraceThatCannotBeReadWholeNamesTheCause(t *testing.T) {
	for text, want := range map[string]string{
		plain + "#N/A,19,0:1,0:2,5\n":                  `line 4: time "#N/A"`,
		plain + "#REF!,#REF!,#REF!,#REF!,#REF!\n":      `line 4: time "#REF!"`,
		"#WERT!,19,0:1,0:2,5\n0,17,0:4,1:9,250\n":      `line 1: the heading needs one column "at_us"`,
		plain + "2000,19,0:1,0:2,1,200\n":              "line 4: 6 fields, not 5",
		plain + "2000,1.2E+18,0:1,0:2,5\n":             `line 4: key "1.2E+18"`,
		plain + "2000,19,0:1,0:2,\"5\n" + plain:        `line 4: extraneous or missing "`,
		plain + "# remark\r2000,19,0:1,0:2,5\n":        "line 4: its lines end in a carriage return alone",
		strings.ReplaceAll(shape+plain, "\n", "\r"):    "line 1: its lines end in a carriage return alone",
		strings.Replace(plain, "to,", "", 1):           `line 1: the heading needs one column "to"`,
		strings.Replace(plain, "to,", "to,amount,", 1): `line 1: the heading needs one column "amount"`,
		heading: "no rows",
		"":      "no rows",
	} {
		if _, _, err := readTrace(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, not %s", text, err, want)
		}
	}
}
