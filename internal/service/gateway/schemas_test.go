package gateway_test

import (
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/published"
)

// testPublishedSchemas comes last, since it takes all that the gateways have written for the other parts.
func (b *banks) testPublishedSchemas(t *testing.T) {
	schemas := published.Fetch(t)
	messages := []string{sample(t, "pacs.008"), sample(t, "pacs.002"), sample(t, "pacs.004")}
	for _, name := range []string{"pacs.008.routed", "pacs.028", "camt.056", "camt.029", "pain.001"} {
		messages = append(messages, sample(t, name))
	}
	for _, written := range b.written {
		messages = append(messages, string(written))
	}
	must(t, schemas.Validate(t, messages...))
	for _, part := range []string{"<TxSts>PDNG", "<RgltryRptg>", "<Cd>issue", "<PmtRtr>", "<Strd>", "<CdtrAgtAcct>", "<SttlmTmIndctn>", "<Undrlyg>", "<CxlDtls>"} {
		want(t, "some message has "+part, strings.Contains(strings.Join(messages, ""), part), true)
	}
	if err := schemas.Validate(t, strings.Replace(messages[0], "SLEV", "NONE", 1)); err == nil {
		t.Error("a false message passed")
	}
}
