package config_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got error %v, want one that says %q", err, text)
	}
}

// found writes the files of validator 1, and returns the path of its configuration.
func found(t *testing.T) string {
	dir, key := t.TempDir(), config.NewKey(config.Validator)
	n := testnet.New(testnet.Shape{Edit: func(g *ledger.Genesis) { g.Validators[1] = key.Describe(1, "north", "10.0.0.1:7000") }})
	must(t, key.Write(filepath.Join(dir, "validator.key")))
	must(t, config.WriteGenesis(filepath.Join(dir, "genesis.json"), n.Genesis))
	path := filepath.Join(dir, "node.toml")
	must(t, config.Node{ID: 1, Genesis: "genesis.json", Key: "validator.key", DataDir: "data"}.Write(path))
	return path
}

func resolve(path string, overrides ...string) (*config.Setup, error) {
	c, err := config.Load(path, overrides...)
	if err != nil {
		return nil, err
	}
	return c.Resolve()
}

func TestDefaults(t *testing.T) {
	path := found(t)
	s, err := resolve(path)
	must(t, err)
	if s.Listen != "10.0.0.1:7000" || s.DataDir != filepath.Join(filepath.Dir(path), "data") ||
		s.Timing != validator.DefaultTiming(200*time.Millisecond) || s.Retention.Archives != nil {
		t.Errorf("got %+v", s.Node)
	}
}

func TestWrittenFileReadsBack(t *testing.T) {
	path := found(t)
	s, err := resolve(path, "peers=2=a:1,3=[::1]:2", "retention.archives=4,5", "retention.accept_risk_of_loss=true",
		"http=:80", "log.format=json", "threads=3")
	must(t, err)
	must(t, s.Write(path))
	got, err := config.Load(path)
	must(t, err)
	if !reflect.DeepEqual(got, s.Node) || s.Addresses[3] != "[::1]:2" {
		t.Errorf("read %+v\nwrote %+v", got, s.Node)
	}
}

func TestFlagsBeatEnvironmentBeatsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.toml")
	must(t, os.WriteFile(path, []byte("[timing]\ngrace='1s'\nskip='1s'\nfetch='1s'"), 0o644))
	t.Setenv("TIDEWATER_TIMING_SKIP", "2s")
	t.Setenv("TIDEWATER_TIMING_FETCH", "2s")
	c, err := config.Load(path, "timing.fetch=3s")
	must(t, err)
	if want := (validator.Timing{Grace: time.Second, Skip: 2 * time.Second, Fetch: 3 * time.Second}); c.Timing != want {
		t.Errorf("got %+v, want %+v", c.Timing, want)
	}
}

func TestRefusals(t *testing.T) {
	path := found(t)
	for override, reason := range map[string]string{
		"id=2":                           "the key is that of validator 1",
		"id=70000":                       "out of range",
		"timing.seal=10ms":               "leaves no time",
		"timing.grace=-1s":               "must be positive",
		"timing.grace=soon":              "timing.grace",
		"timing.garce=1s":                `no setting "timing.garce"`,
		"threads":                        "not name=value",
		"segment_kib=-1":                 "negative",
		"threads=-1":                     "negative",
		"retention.copies=1":             "needs archives",
		"retention.archives=1,2":         "other validators",
		"http=10.0.0.1:7000":             "listen and http",
		"listen=nowhere":                 "listen",
		"peers=x=a:1":                    "id=host:port",
		"log.level=loud":                 "log.level",
		"log.format=xml":                 "log.format",
		"data_dir=":                      "must all be set",
		"genesis=" + path:                "genesis",
		"data_dir=" + filepath.Dir(path): "inside data_dir",
	} {
		_, err := resolve(path, override)
		wantError(t, err, reason)
	}
	setup, err := resolve(path)
	must(t, err)
	for _, file := range []string{setup.Key, setup.Genesis, path} {
		_, err := resolve(path, "roster_file="+file)
		wantError(t, err, "would overwrite")
	}
	must(t, os.WriteFile(path, []byte("[log]\nlevle = 'info'"), 0o644))
	_, err = config.Load(path)
	wantError(t, err, `no setting "log.levle"`)
}

func TestKeyFiles(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "keys", "a.key"), config.NewKey(config.Processor)
	must(t, key.Write(path))
	wantError(t, config.NewKey(config.Processor).Write(path), "exists")
	read, err := config.LoadKey(path, config.Auditor, config.Processor)
	must(t, err)
	if read.Public() != key.Public() {
		t.Error("the key changed")
	}
	_, err = config.LoadKey(path, config.Validator)
	wantError(t, err, `role "processor"`)

	for contents, reason := range map[string]string{
		"":              "not a key file",
		`{"version":2}`: "version 2",
		`{"version":1,"role":"auditor","seed":"00"}`:                                 "32-byte seed",
		`{"version":1,"role":"validator","seed":"` + strings.Repeat("00", 32) + `"}`: "32-byte seed",
	} {
		must(t, os.WriteFile(path, []byte(contents), 0o600))
		_, err = config.LoadKey(path)
		wantError(t, err, reason)
	}
	must(t, os.Chmod(path, 0o640))
	_, err = config.LoadKey(path)
	wantError(t, err, "chmod 600")
}
