package server

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/danielgtaylor/huma/v2"
)

// TestTheDocumentDescribesReceipts checks the published receipts against the document, which allows no field
// that it does not name.
func TestTheDocumentDescribesReceipts(t *testing.T) {
	schemas := new(Server).describe(http.NewServeMux()).Components.Schemas
	files, _ := filepath.Glob("../../../../docs/vectors/receipt-*.json")
	if len(files) == 0 {
		t.Fatal("there are no receipts")
	}
	for _, file := range files {
		text, _ := os.ReadFile(file)
		var receipt map[string]any
		if err := json.Unmarshal(text, &receipt); err != nil {
			t.Fatal(err)
		}
		faults := func() []error {
			var result huma.ValidateResult
			huma.Validate(schemas, schemas.Map()["Receipt"], huma.NewPathBuffer(nil, 0), huma.ModeReadFromServer, receipt, &result)
			return result.Errors
		}
		if found := faults(); len(found) > 0 {
			t.Errorf("%s: %v", file, found)
		}
		receipt["proof"].(map[string]any)["header"].(map[string]any)["height"] = "one"
		if len(faults()) == 0 {
			t.Errorf("%s: the document leaves the proof untyped", file)
		}
	}
}
