package sheet

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestATableOfTwoColumnsIsReadUnderATitleAndWithAnyEndOfLine(t *testing.T) {
	for _, title := range []string{"", "Banks of the scheme\n", "Banks,,\n,,\n", "\"Banks, March\"\n\n"} {
		for _, end := range []string{"\n", "\r\n", "\r\r\n"} {
			text := strings.ReplaceAll(title+"bic,account,name\nHARBNL2A,0:90,Harbour\nQUAYIE2D,1:90,Quay\n", "\n", end)
			table, err := NewStrict([]byte(text), []string{"bic", "account", "name"}, 2)
			var rows []string
			for err == nil {
				var cells []string
				if cells, err = table.Next(); err == nil {
					rows = append(rows, cells...)
				}
			}
			if !errors.Is(err, io.EOF) || strings.Join(rows, "|") != "HARBNL2A|0:90|Harbour|QUAYIE2D|1:90|Quay" {
				t.Errorf("%q gives %q and %v", text, rows, err)
			}
		}
	}
	if _, err := NewStrict([]byte("HARBNL2A,0:90\nbic,account\nQUAYIE2D,1:90\n"), []string{"bic", "account"}, 2); err == nil {
		t.Error("a row above the heading passes for a title")
	}
}
