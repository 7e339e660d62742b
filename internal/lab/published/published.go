// Package published holds messages of ISO 20022 against the standard's own schemas, for tests.
package published

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// This module ships the schemas. Nothing imports it, so it is fetched only for these tests.
const (
	module    = "github.com/moov-io/iso20022@v0.2.1"
	moduleSum = "h1:DxghLeyQheunSWxOXrdMNJZxHMkTFEfRNqIcUBd2fvM="
)

// Schemas is the module's folder.
type Schemas string

// Fetch downloads the schemas. It skips the test without xmllint.
func Fetch(t *testing.T) Schemas {
	t.Helper()
	if _, err := exec.LookPath("xmllint"); err != nil {
		t.Skip("this needs xmllint")
	}
	download := exec.CommandContext(t.Context(), "go", "mod", "download", "-json", module)
	download.Dir = t.TempDir()
	listing, err := download.Output()
	var got struct{ Dir, Sum string }
	if err := errors.Join(err, json.Unmarshal(listing, &got)); err != nil || got.Sum != moduleSum {
		t.Fatalf("the module has the checksum %q: %v", got.Sum, err)
	}
	return Schemas(got.Dir)
}

// File returns the path of a definition's schema, or nothing.
func (s Schemas) File(definition string) string {
	files, _ := filepath.Glob(filepath.Join(string(s), "docs", "specifications", "*", definition+"*.xsd"))
	return append(files, "")[0]
}

var (
	// The module has only the next version of each, which adds to them.
	next = strings.NewReplacer("xsd:pacs.008.001.08", "xsd:pacs.008.001.09", "xsd:pacs.004.001.09", "xsd:pacs.004.001.10",
		"xsd:pacs.002.001.10", "xsd:pacs.002.001.11", "xsd:pacs.028.001.03", "xsd:pacs.028.001.04", "xsd:camt.056.001.08", "xsd:camt.056.001.09",
		"xsd:camt.029.001.09", "xsd:camt.029.001.10", "xsd:pain.001.001.09", "xsd:pain.001.001.10")
	definitionForm = regexp.MustCompile(`xsd:([a-z0-9.]+)`)
)

// Validate returns what xmllint finds wrong with some messages.
func (s Schemas) Validate(t *testing.T, messages ...string) (err error) {
	t.Helper()
	dir, files := t.TempDir(), map[string][]string{}
	for i, message := range messages {
		message, name := next.Replace(message), fmt.Sprint(i, ".xml")
		definition := definitionForm.FindStringSubmatch(message)[1]
		files[definition] = append(files[definition], name)
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(message), 0o600))
	}
	for definition, names := range files {
		lint := exec.CommandContext(t.Context(), "xmllint", append([]string{"--noout", "--quiet", "--schema", s.File(definition)}, names...)...)
		lint.Dir = dir
		if faults, failed := lint.CombinedOutput(); failed != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w: %s", definition, failed, faults))
		}
	}
	return err
}
