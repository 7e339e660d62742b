package docs

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

func TestLiarsHasEveryMessageAndField(t *testing.T) {
	text, err := os.ReadFile("internals/liars.md")
	if err != nil {
		t.Fatal(err)
	}
	sections := strings.Split(string(text), "\n### ")[1:]
	for _, m := range wire.Kinds() {
		i := slices.IndexFunc(sections, func(section string) bool {
			title, _, _ := strings.Cut(section, "\n")
			return slices.Contains(strings.Fields(strings.ReplaceAll(title, ",", "")), wire.Name(m))
		})
		if i < 0 {
			t.Errorf("it says nothing of %s", wire.Name(m))
			continue
		}
		for _, f := range reflect.VisibleFields(reflect.TypeOf(m).Elem()) {
			if f.IsExported() && !f.Anonymous && !strings.Contains(sections[i], "`"+f.Name+"`") && !strings.Contains(sections[i], "| All |") {
				t.Errorf("it says nothing of %s.%s", wire.Name(m), f.Name)
			}
		}
	}
}
