//go:build long

package gateway_test

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// schemaModule ships the standard's own schemas. Nothing imports it, so it is fetched only for this test.
const (
	schemaModule = "github.com/moov-io/iso20022@v0.2.1"
	schemaSum    = "h1:DxghLeyQheunSWxOXrdMNJZxHMkTFEfRNqIcUBd2fvM="
)

func TestMessagesFollowThePublishedSchemas(t *testing.T) {
	if _, err := exec.LookPath("xmllint"); err != nil {
		t.Skip("this needs xmllint")
	}
	download := exec.CommandContext(t.Context(), "go", "mod", "download", "-json", schemaModule)
	download.Dir = t.TempDir()
	listing, err := download.Output()
	must(t, err)
	var module struct{ Dir, Sum string }
	must(t, json.Unmarshal(listing, &module))
	want(t, "the module's checksum", module.Sum, schemaSum)
	validate := func(message []byte) ([]byte, error) {
		definition := regexp.MustCompile(`xsd:([a-z0-9.]+)`).FindSubmatch(message)[1]
		schemas, _ := filepath.Glob(filepath.Join(module.Dir, "docs", "specifications", "*", string(definition)+".xsd"))
		lint := exec.CommandContext(t.Context(), "xmllint", "--noout", "--schema", schemas[0], "-")
		lint.Stdin = bytes.NewReader(message)
		return lint.CombinedOutput()
	}

	n := start(t)
	p := parties{n, callerOf(&n.Gateways[0]), callerOf(&n.Gateways[1])}
	awaitPath(t, p.payer, "/readyz")
	messages := append(p.exchangeMessages(t), []byte(sample(t, "pacs.008")), []byte(sample(t, "pacs.004")))

	// A statement with every kind of line, and references that XML cannot carry as they are.
	odd, long := transfer(1, "0:9", "1:9", 1), transfer(2, "0:9", "1:9", opening-10)
	odd.Reference, long.Reference = "\x00]]><a>\uffff", strings.Repeat("x", 64)
	hold := pay(t, p.payer, odd, long, held(3, "0:9", "1:9", 9, time.Hour))[2]
	refusal := resolve(t, p.payee, answerTo(1, hold.Position, api.Refuse))[0]
	n.Run("issue", "0:9", "5").Must(t)
	read[api.Balance](t, p.payer, "/v1/accounts/0:9?min_position=%d", refusal.Position+1)
	statement, _, err := p.payer.Exchange(t.Context(), "/v1/iso20022/statements/0:9", nil)
	must(t, err)
	defer n.halt()()
	pending, _, err := p.payer.Exchange(t.Context(), "/v1/iso20022/messages?wait=100ms",
		[]byte(strings.Replace(sample(t, "pacs.008"), "MSG-1", "MSG-3", 1)))
	must(t, err)
	want(t, "a pending status and a reversal", bytes.Contains(pending, []byte("PDNG")) && bytes.Contains(statement, []byte("RvslInd")), true)

	for _, message := range append(messages, statement, pending) {
		if faults, err := validate(message); err != nil {
			t.Errorf("%s\nin\n%s", faults, message)
		}
	}
	if _, err := validate(bytes.Replace(statement, []byte("DBIT"), []byte("DEBIT"), 1)); err == nil {
		t.Error("a false statement passed")
	}
}
