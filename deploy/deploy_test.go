// Package deploy_test holds the deployment files to the program that they describe.
package deploy_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"go.yaml.in/yaml/v2"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

func read(t *testing.T, path string, decode func([]byte, any) error) (document any) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = decode(data, &document)
	}
	if err != nil {
		t.Fatalf("%s: %v", path, err)
	}
	return document
}

// expressions returns the value of every "expr" in a document.
func expressions(document any) (found []string) {
	switch d := document.(type) {
	case []any:
		for _, element := range d {
			found = append(found, expressions(element)...)
		}
	case map[string]any:
		for key, value := range d {
			found = append(found, expressions(map[any]any{key: value})...)
		}
	case map[any]any:
		for key, value := range d {
			if text, ok := value.(string); ok && key == "expr" {
				found = append(found, text)
			}
			found = append(found, expressions(value)...)
		}
	}
	return found
}

var (
	selector  = regexp.MustCompile(`\b((?:tidewater|process|go)_\w+)(?:\{([^}]*)\})?`)
	matcher   = regexp.MustCompile(`(\w+)(=~?)"([^"]*)"`)
	grouping  = regexp.MustCompile(`by \(([^)]*)\)`)
	ofScraper = []string{"instance", "job"}
)

// missing returns what an expression names that no exposed series has: metrics, labels and their values.
func missing(expression string, exposed []string) (names []string) {
	var used []string
	has := func(series []string, text string) bool {
		return slices.ContainsFunc(series, func(s string) bool { return strings.Contains(s, text) })
	}
	for _, s := range selector.FindAllStringSubmatch(expression, -1) {
		series := slices.DeleteFunc(slices.Clone(exposed), func(line string) bool {
			return !strings.HasPrefix(line, s[1]+" ") && !strings.HasPrefix(line, s[1]+"{")
		})
		if used = append(used, series...); len(series) == 0 {
			names = append(names, s[1])
		}
		for _, m := range matcher.FindAllStringSubmatch(s[2], -1) {
			for value := range strings.SplitSeq(m[3], "|") {
				if pair := m[1] + `="` + value + `"`; !slices.Contains(ofScraper, m[1]) && !has(series, pair) {
					names = append(names, pair)
				}
			}
		}
	}
	for _, g := range grouping.FindAllStringSubmatch(expression, -1) {
		for label := range strings.SplitSeq(g[1], ", ") {
			if !slices.Contains(ofScraper, label) && !has(used, label+`="`) {
				names = append(names, label)
			}
		}
	}
	return names
}

func TestRulesAndDashboardNameRealMetrics(t *testing.T) {
	n := e2e.Start(t, "--committees", "1", "--committee-size", "4", "--processors", "1", "--accounts", "10")
	var exposed []string
	for _, url := range []string{n.Validators[0].StatusURL, n.Gateways[0].URL} {
		err := node.Read(t.Context(), http.DefaultClient, url, "/metrics", func(body io.Reader) error {
			text, err := io.ReadAll(body)
			exposed = append(exposed, strings.Split(string(text), "\n")...)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	const wrong = `sum by (colour) (tidewater_slots_total{kind="gate"}) + tidewater_heigh`
	if got := missing(wrong, exposed); !slices.Equal(got, []string{`kind="gate"`, "tidewater_heigh", "colour"}) {
		t.Fatalf("the check itself is wrong: in %s it finds %q", wrong, got)
	}
	for path, decode := range map[string]func([]byte, any) error{"prometheus/alerts.yml": yaml.Unmarshal, "grafana/tidewater.json": json.Unmarshal} {
		all := expressions(read(t, path, decode))
		if len(all) == 0 {
			t.Errorf("%s has no expressions", path)
		}
		for _, expression := range all {
			if names := missing(expression, exposed); names != nil {
				t.Errorf("%s: nothing exposes %q, in %s", path, names, expression)
			}
		}
	}
}

func TestPrometheusAcceptsEverything(t *testing.T) {
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool, from Prometheus, is not on the PATH")
	}
	// The dashboard's queries are parsed by passing them off as rules.
	var rules []map[string]string
	for _, expression := range expressions(read(t, "grafana/tidewater.json", json.Unmarshal)) {
		rules = append(rules, map[string]string{"alert": "Panel", "expr": strings.ReplaceAll(expression, "$__rate_interval", "1m")})
	}
	text, err := yaml.Marshal(map[string]any{"groups": []any{map[string]any{"name": "dashboard", "rules": rules}}})
	panels := filepath.Join(t.TempDir(), "panels.yml")
	if err != nil || os.WriteFile(panels, text, 0o600) != nil {
		t.Fatal("cannot write ", panels)
	}
	for _, args := range [][]string{
		{"check", "config", "prometheus/prometheus.yml"}, {"test", "rules", "prometheus/alerts_test.yml"}, {"check", "rules", "--lint=none", panels},
	} {
		if output, err := exec.Command(promtool, args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, output)
		}
	}
}

func TestUnitsUseRealFlags(t *testing.T) {
	units, _ := filepath.Glob("systemd/*.service")
	if len(units) == 0 {
		t.Fatal("there are no units")
	}
	for _, unit := range units {
		text, err := os.ReadFile(unit)
		if err != nil {
			t.Fatal(err)
		}
		_, line, _ := strings.Cut(strings.ReplaceAll(string(text), "\\\n", ""), "ExecStart=")
		line, _, _ = strings.Cut(line, "\n")
		line = strings.NewReplacer("${PROCESSOR}", "0", "$OPTIONS", "", "/etc/tidewater", t.TempDir()).Replace(line)
		// Its flags parse, so it gets as far as looking for its first file.
		if result := e2e.Run(t, strings.Fields(line)[1:]...); !strings.Contains(result.Stderr, "no such file") {
			t.Errorf("%s: %s", unit, result.Stderr)
		}
	}
}

// A process that gets SIGABRT ends as it does after a panic, which no input is known to cause.
func TestUnitsRestartAfterACrash(t *testing.T) {
	units, _ := filepath.Glob("systemd/*.service")
	for _, unit := range units {
		text, err := os.ReadFile(unit)
		if err != nil {
			t.Fatal(err)
		}
		settings := map[string][]string{}
		for line := range strings.Lines(string(text)) {
			name, value, _ := strings.Cut(line, "=")
			settings[name] = append(settings[name], strings.Fields(value)...)
		}
		if !slices.Equal(settings["LimitCORE"], []string{"0"}) {
			t.Errorf("%s lets a crash write the keys to a core file", unit)
		}
		if !slices.Equal(settings["Restart"], []string{"always"}) || !slices.Equal(settings["StartLimitIntervalSec"], []string{"0"}) {
			t.Errorf("%s leaves a process down after some signals, or after some restarts", unit)
		}
		pipe := filepath.Join(t.TempDir(), "genesis")
		if err := syscall.Mkfifo(pipe, 0o600); err != nil {
			t.Fatal(err)
		}
		program := exec.Command("sh", "-c", `ulimit -c 0 && exec "$0" amend show "$1" --genesis "$1"`, e2e.Binary(t), pipe)
		program.Env = append([]string{}, settings["Environment"]...)
		if err := program.Start(); err != nil {
			t.Fatal(err)
		}
		var writer *os.File
		e2e.Eventually(t, "the program to wait for its file", func() bool {
			writer, err = os.OpenFile(pipe, os.O_WRONLY|syscall.O_NONBLOCK, 0)
			return err == nil
		})
		if err := program.Process.Signal(syscall.SIGABRT); err != nil {
			t.Fatal(err)
		}
		_ = program.Wait() // the exit code tells
		writer.Close()
		if code := program.ProcessState.ExitCode(); slices.Contains(settings["RestartPreventExitStatus"], strconv.Itoa(code)) {
			t.Errorf("%s: a crash exits with %d, which is not restarted", unit, code)
		}
	}
}
