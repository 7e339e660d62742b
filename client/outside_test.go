package client_test

import (
	"bytes"
	"go/doc"
	"go/format"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// Each example is taken as the reference or the guide shows it, as a whole program, and run in a module of its own.
func TestTheExamplesWorkOutsideTheRepository(t *testing.T) {
	const module = "github.com/tidewater-ledger/tidewater"
	dir, files := t.TempDir(), token.NewFileSet()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	run := func(name string, args ...string) string {
		t.Helper()
		command := exec.CommandContext(t.Context(), name, args...)
		command.Dir, command.Stderr = dir, t.Output()
		output, err := command.Output()
		check(err)
		return string(output)
	}
	run("cp", filepath.Join(e2e.Root(), "go.mod"), filepath.Join(e2e.Root(), "go.sum"), ".") // so that nothing need be fetched
	run("go", "mod", "edit", "-module", "example.com/processor", "-require", module+"@v0.0.0", "-replace", module+"="+e2e.Root())
	file, err := parser.ParseFile(files, "example_test.go", nil, parser.ParseComments)
	check(err)
	shown := doc.Examples(file)
	for _, example := range shown {
		if example.Play == nil {
			t.Fatalf("Example%s needs something that the reference does not show", example.Name)
		}
		var program bytes.Buffer
		check(format.Node(&program, files, example.Play))
		check(os.Mkdir(filepath.Join(dir, "example"+example.Name), 0o700))
		check(os.WriteFile(filepath.Join(dir, "example"+example.Name, "main.go"), program.Bytes(), 0o600))
	}
	guide, err := os.ReadFile("../docs/go.md")
	check(err)
	check(os.WriteFile(filepath.Join(dir, "main.go"), regexp.MustCompile("(?s)```go\n(.*?)```").FindSubmatch(guide)[1], 0o600))
	run("go", "build", "-buildvcs=false", "-ldflags=-s", "-o", "bin/", "./...")

	n := e2e.Start(t, "--accounts", "400", "--opening-balance", "1000", "--committees", "1", "--committee-size", "4", "--gateways", "0")
	check(os.Symlink(string(n.Dir), filepath.Join(dir, ".tidewater")))
	for _, example := range shown {
		if got := run(filepath.Join(dir, "bin", "example"+example.Name)); got != example.Output {
			t.Errorf("Example%s prints:\n%s", example.Name, got)
		}
	}
	for range 2 {
		run("sh", "-c", "bin/processor .tidewater/genesis.json .tidewater/keys/processor-3.key 1001 3:7 0:9 750 > receipt.json") // of 1000
		run(e2e.Binary(t), "verify", "--genesis", ".tidewater/genesis.json", "receipt.json")
	}
}
