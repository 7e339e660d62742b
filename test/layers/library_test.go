package layers

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

// A processor that imports the client should not have to fetch, vet and link what only validators and tools need.
const (
	maxLinkedModules = 10 // this one included
	maxOthersBytes   = 5_800_000
	maxOwnBytes      = 3_400_000
	knownOwnBytes    = 4_500_000 // that limit is missed, and this bounds the miss
	maxOwnDataBytes  = 400_000   // of this module's files other than Go source
)

func goOutput(t *testing.T, args ...string) []byte {
	t.Helper()
	command := exec.Command("go", args...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go %v: %v", args, err)
	}
	return output
}

// linkedModules returns the other modules that a package links.
func linkedModules(t *testing.T, pkg string) []string {
	const format = `{{with .Module}}{{if not .Main}}{{.Path}}{{end}}{{end}}`
	modules := strings.Fields(string(goOutput(t, "list", "-deps", "-f", format, pkg)))
	slices.Sort(modules)
	return slices.Compact(modules)
}

// archiveBytes returns the size of a module's archive, as go get fetches it.
func archiveBytes(t *testing.T, module string) int64 {
	var download struct{ Zip string }
	err := json.Unmarshal(goOutput(t, "mod", "download", "-json", module), &download)
	info, statErr := os.Stat(download.Zip)
	if err != nil || statErr != nil {
		t.Fatal(module, err, statErr)
	}
	return info.Size()
}

// ownArchiveBytes zips this module as a module proxy would: without nested modules, or what git ignores. It takes the files that match.
func ownArchiveBytes(t *testing.T, matches func(name string) bool) int64 {
	ignoreFile, err := os.ReadFile(".gitignore")
	if err != nil {
		t.Fatal(err)
	}
	ignored := func(name string) bool {
		return name == ".git" || slices.ContainsFunc(strings.Fields(string(ignoreFile)), func(pattern string) bool {
			matches, _ := path.Match(strings.Trim(pattern, "/"), name)
			matchesBase, _ := path.Match(strings.TrimSuffix(pattern, "/"), path.Base(name))
			return matches || matchesBase
		})
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	err = fs.WalkDir(os.DirFS("."), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		_, err = os.Stat(path.Join(name, "go.mod"))
		if entry.IsDir() && (ignored(name) || err == nil) {
			return fs.SkipDir
		}
		if !entry.Type().IsRegular() || ignored(name) || !matches(name) {
			return nil
		}
		data, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		file, err := writer.Create(strings.TrimSuffix(module, "/") + "@v1.0.0/" + name)
		if err == nil {
			_, err = file.Write(data)
		}
		return err
	})
	err = errors.Join(err, writer.Close())
	if err != nil {
		t.Fatal(err)
	}
	return int64(archive.Len())
}

func TestTheClientIsALightLibrary(t *testing.T) {
	t.Chdir("../..")
	modules := linkedModules(t, "./client")
	if 1+len(modules) > maxLinkedModules {
		t.Errorf("the client links this module and %d others: %v", len(modules), modules)
	}
	sizes := map[string]int64{module: ownArchiveBytes(t, func(string) bool { return true })}
	data := ownArchiveBytes(t, func(name string) bool { return path.Ext(name) != ".go" })
	var others int64
	for _, other := range modules {
		sizes[other] = archiveBytes(t, other)
		others += sizes[other]
	}
	t.Logf("%d modules and %d bytes, with %d of this one's data: %v", len(sizes), sizes[module]+others, data, sizes)
	if data > maxOwnDataBytes || others > maxOthersBytes {
		t.Errorf("go get of the client fetches %d bytes of this module's data and %d of others, and the limits are %d and %d",
			data, others, maxOwnDataBytes, maxOthersBytes)
	}
	t.Run("this_module", func(t *testing.T) {
		if expected.Require(t, sizes[module] <= maxOwnBytes, "it has %d bytes", sizes[module]); sizes[module] > knownOwnBytes {
			t.Errorf("%d bytes are more than the known miss", sizes[module])
		}
	})
	expected.Require(t, sizes[module]+others <= 8e6, "go get of the client fetches %d bytes", sizes[module]+others)
	if strings.Contains(string(goOutput(t, "list", "-deps", "./client")), "client/diskindex") {
		t.Error("the client imports the index on disk, which must be optional")
	}
}

func TestTheProgramLinksNoDatabaseThatOnlyTestsUse(t *testing.T) {
	t.Chdir("../..")
	for _, linked := range linkedModules(t, "./cmd/tidewater") {
		if strings.Contains(linked, "cockroachdb") {
			t.Errorf("the program links %s", linked)
		}
	}
}
