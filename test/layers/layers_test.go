// Package layers holds the tests that keep the code's shape: imports point one way, and the protocol is pure.
package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/tidewater-ledger/tidewater/"

const gateway = "internal/service/gateway/"

// layers lists every package, from the top. One may import only from the lines below its own, and from
// its own subfolders, which share its line unless they are listed.
var layers = [][]string{
	{"test/check", "cmd", "test/e2e", "test/bubbles"},
	{"internal/lab/sim"}, // its cost model sends the benchmark's load
	{"internal/lab/bench", "internal/lab/fill", "internal/lab/memfleet"},
	{"internal/lab/devnet"},
	{"internal/service/console", "internal/service/gateway", "internal/service/founding", "internal/service/payfile", "internal/lab/liar"},
	{gateway + "server"},
	{gateway + "messages", gateway + "reads", gateway + "events", gateway + "rotation", gateway + "revocation", gateway + "webhooks"},
	{gateway + "payments", gateway + "escrow"},
	{gateway + "view", gateway + "admission", gateway + "forms"},
	{gateway + "call", gateway + "memos", gateway + "accesslog"},
	{gateway + "tokens"},
	{gateway + "api", gateway + "deputy", gateway + "history", gateway + "iso20022"},
	{"client", "internal/runtime/node", "internal/service/audit"},
	{"internal/runtime/config", "internal/runtime/mesh", "internal/runtime/store", "internal/runtime/logcache", "internal/lab/testnet"},
	{"internal/lab/testdisk", "internal/lab/testlink", "internal/lab/memnet", "internal/lab/published", "internal/runtime/hsm", "internal/runtime/escape", "internal/runtime/sheet"},
	{"internal/runtime/anchors", "internal/runtime/certificate", "internal/runtime/dial", "internal/runtime/logsink", "internal/runtime/regulars", "internal/runtime/stamp"},
	{"internal/runtime/durable", "internal/runtime/connlimit", "internal/runtime/cores", "internal/runtime/disk", "internal/runtime/format", "internal/runtime/garbage", "internal/runtime/hugepages", "internal/runtime/mounted", "internal/runtime/nowait", "internal/runtime/polite", "internal/runtime/release", "internal/runtime/spare", "internal/lab/harm", "internal/lab/expected"},
	// From here down, all but keys is pure.
	{"internal/protocol/shares"},
	{"internal/protocol/catchup", "internal/protocol/writer"},
	{"internal/protocol/validator", "internal/protocol/accounts"},
	{"internal/protocol/fetch"},
	{"internal/protocol/wal", "internal/protocol/erasure", "internal/protocol/inflow"},
	{"internal/protocol/wire"},
	{"internal/protocol/chain", "internal/protocol/hashtree"},
	{"internal/protocol/pbft", "internal/protocol/epoch"},
	{"proof"},
	{"ledger"},
	{"keys"}, // draws secrets and batch weights at random, and locks its caches
	{"canon"},
}

// forTests must not be part of the program that handles money.
var forTests = []string{"internal/lab/testdisk", "internal/lab/published", "internal/lab/sim", "internal/lab/liar", "internal/lab/testnet", "internal/lab/harm", "internal/lab/expected", "internal/lab/memnet", "internal/lab/memfleet", "test/e2e"}

// testPrograms are the only other packages that may import those.
var testPrograms = []string{"cmd/tidewater-sim", "cmd/tidewater-liar", "test/check"}

// pureImports is all that a pure package may import from outside the module. Where names are listed,
// the package can reach the clock, the console or shared randomness, and only those may be used.
var pureImports = map[string][]string{
	"bytes": nil, "cmp": nil, "container/heap": nil, "container/list": nil, "crypto/aes": nil, "crypto/sha256": nil, "encoding/binary": nil,
	"encoding/hex": nil, "encoding/json": nil, "errors": nil, "hash": nil, "io": nil, "iter": nil, "maps": nil, "math": nil,
	"math/big": nil, "math/bits": nil, "reflect": nil, "slices": nil, "sort": nil, "strconv": nil, "strings": nil, "unicode/utf8": nil,

	"crypto/cipher":          {"NewCTR", "AEAD", "NewGCM"},
	"fmt":                    {"Errorf", "Sprint", "Sprintf", "Append", "Appendf", "Fprint", "Fprintf", "Stringer"},
	"hash/maphash":           {"MakeSeed", "Bytes"}, // to seed a hash table whose order nothing sees, as every Go map is
	"math/rand/v2":           {"New", "NewChaCha8", "NewPCG", "ChaCha8", "PCG", "Rand"},
	"sync":                   {"Once", "OnceValue", "Mutex", "Pool"}, // for caches in values that callers share
	"time":                   {"Time", "Duration", "Unix", "Nanosecond", "Microsecond", "Millisecond", "Second", "Minute", "Hour"},
	"github.com/google/uuid": {"Parse", "UUID"},

	"github.com/klauspost/cpuid/v2": nil, // to choose among kernels that give the same hashes
	"github.com/klauspost/reedsolomon": { // with one goroutine
		"New", "Encoder", "AllocAligned", "WithMaxGoroutines", "WithInversionCache", "WithCauchyMatrix", "WithLeopardGF16",
	},
}

// place returns the line of layers that holds a package, or -1, and the name under which it does.
func place(pkg string) (line int, root string) {
	line = -1
	for i, names := range layers {
		for _, name := range names {
			if (pkg == name || strings.HasPrefix(pkg, name+"/")) && len(name) > len(root) {
				line, root = i, name
			}
		}
	}
	return line, root
}

func pure(pkg string) bool {
	line, _ := place(pkg)
	first, _ := place("internal/protocol/catchup")
	return line >= first && pkg != "keys"
}

// faults lists the ways in which a file of a package breaks the rules.
func faults(pkg string, file *ast.File) (found []string) {
	line, root := place(pkg)
	if line < 0 {
		return []string{"its package is not listed in layers"}
	}
	limited := map[string][]string{} // by the name under which it is imported
	for _, spec := range file.Imports {
		imported, _ := strconv.Unquote(spec.Path.Value)
		if own, ok := strings.CutPrefix(imported, module); ok {
			otherLine, otherRoot := place(own)
			if otherLine <= line && otherRoot != root {
				found = append(found, "imports "+own+", which is not below it")
			}
			if slices.Contains(forTests, otherRoot) && !slices.Contains(forTests, root) && !slices.Contains(testPrograms, pkg) {
				found = append(found, "imports "+own+", which is for tests")
			}
		} else if names, allowed := pureImports[imported]; pure(pkg) && (!allowed || spec.Name != nil) {
			found = append(found, "is pure, but imports or renames "+imported)
		} else if names != nil {
			limited[path.Base(strings.TrimSuffix(imported, "/v2"))] = names
		}
	}
	if pure(pkg) {
		found = append(found, impurities(file, limited)...)
	}
	return found
}

func impurities(file *ast.File, limited map[string][]string) (found []string) {
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
			found = append(found, "is pure, but has a goroutine or a channel")
		case *ast.SelectorExpr:
			// The parser gives an object to a name that is declared in the file, and none to a package.
			if x, ok := node.X.(*ast.Ident); ok && x.Obj == nil && limited[x.Name] != nil && !slices.Contains(limited[x.Name], node.Sel.Name) {
				found = append(found, "is pure, but uses "+x.Name+"."+node.Sel.Name)
			}
		}
		return true
	})
	return found
}

func TestImportsPointDownAndTheCoreIsPure(t *testing.T) {
	t.Chdir("../..")
	seen := map[string]bool{}
	err := filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		if modules, _ := filepath.Glob(filepath.Join(name, "go.mod")); entry.IsDir() && (name[0] == '.' || len(modules) > 0) {
			return filepath.SkipDir
		}
		if !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			return err
		}
		pkg := filepath.ToSlash(filepath.Dir(name))
		for _, fault := range faults(pkg, file) {
			if name != "proof/now.go" || fault != "is pure, but uses time.Now" { // for callers outside the project
				t.Errorf("%s: %s", name, fault)
			}
		}
		_, root := place(pkg)
		seen[root] = true
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, root := range slices.Concat(layers...) {
		if !seen[root] {
			t.Errorf("%s is listed, but has no code", root)
		}
	}
}

func TestEachRuleCanFail(t *testing.T) {
	for source, pkg := range map[string]string{
		`import "` + module + `proof"`:                  "ledger",
		`import "` + module + `internal/runtime/store"`: "internal/runtime/mesh",
		`import "` + module + `internal/lab/testnet"`:   "cmd/tidewater",
		`import "` + module + `internal/lab/liar"`:      "cmd/tidewater",
		`import "os"`:                              "internal/protocol/chain",
		`import "net"`:                             "internal/protocol/wire",
		`import clock "time"`:                      "internal/protocol/writer",
		`import "time"; var t = time.Now()`:        "internal/protocol/validator",
		`import "math/rand/v2"; var n = rand.N(6)`: "internal/protocol/epoch",
		`func f() { go f() }`:                      "internal/protocol/pbft",
		`var c chan int`:                           "internal/protocol/catchup",
		``:                                         "internal/unheard-of",
	} {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package p; "+source, 0)
		if err != nil || len(faults(pkg, file)) != 1 {
			t.Errorf("%s in %s: faults %q, error %v", source, pkg, faults(pkg, file), err)
		}
	}
}
