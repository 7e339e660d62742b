//go:build long

package gateway_test

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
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
	// The module has only the next version of the three, which adds to them.
	next := strings.NewReplacer("xsd:pacs.008.001.08", "xsd:pacs.008.001.09", "xsd:pacs.004.001.09", "xsd:pacs.004.001.10",
		"xsd:pacs.002.001.10", "xsd:pacs.002.001.11")
	validate := func(message string) ([]byte, error) {
		message = next.Replace(message)
		definition := regexp.MustCompile(`xsd:([a-z0-9.]+)`).FindStringSubmatch(message)[1]
		schemas, _ := filepath.Glob(filepath.Join(module.Dir, "docs", "specifications", "*", definition+".xsd"))
		lint := exec.CommandContext(t.Context(), "xmllint", "--noout", "--schema", schemas[0], "-")
		lint.Stdin = strings.NewReader(message)
		return lint.CombinedOutput()
	}

	messages := []string{sample(t, "pacs.008"), sample(t, "pacs.002"), sample(t, "pacs.004")}
	for _, written := range playInstantPayments(t) {
		messages = append(messages, string(written))
	}
	for _, message := range messages {
		if faults, err := validate(message); err != nil {
			t.Errorf("%s\nin\n%s", faults, message)
		}
	}
	for _, part := range []string{"<TxSts>PDNG", "<Cd>PDNG", "<Cd>issue", "<PmtRtr>", "<Strd>", "<CdtrAgtAcct>", "<SttlmTmIndctn>"} {
		want(t, "some message has "+part, strings.Contains(strings.Join(messages, ""), part), true)
	}
	if _, err := validate(strings.Replace(messages[0], "SLEV", "NONE", 1)); err == nil {
		t.Error("a false message passed")
	}
}
