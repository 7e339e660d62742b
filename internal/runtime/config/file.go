package config

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// setting ties a name in the file, the environment and the flags to a field, and explains it.
type setting struct {
	name  string
	value any
	help  string
}

func (n *Node) settings() []setting {
	t := &n.Timing
	return []setting{
		{"id", &n.ID, "This validator's number in the roster."},
		{"genesis", &n.Genesis, "The genesis file. Relative paths start at this file's folder."},
		{"key", &n.Key, "The validator's key file, which only its owner may read, or its group too if root owns it."},
		{"data_dir", &n.DataDir, "Where the journal, log and checkpoints go. It holds no keys."},
		{"roster_file", &n.RosterFile, "Where it renews its anchor, to find and trust its peers again if data_dir is lost. Default: what the last start had, or the key's path and \".roster\"."},
		{"listen", &n.Listen, "The address for validators, processors and auditors. Default: the one in genesis."},
		// The status port is what probes, metrics and the console read; the gain was not measured. It is off since it asks for no
		// credential, and whoever reaches it can blind its metrics. Turn it on for every validator that you watch, on a private
		// network. See journal/entrance-review.md.
		{"http", &n.HTTP, "The address for status, health, metrics and profiles. It asks for no credential and shows\nno ledger contents; keep it on a private network. Default: none."},
		{"peers", &n.Peers, "Addresses to dial in place of those in the roster, each as \"id=host:port\"."},
		{"threads", &n.Threads, "How many cores to use at once. Default: up to 4. On a machine with fewer cores than validators, 1 is best."},
		{"history_mib", &n.HistoryMiB, "MiB of old blocks and state that one key may read in a second; less beside a busy log. Default: 128."},
		{"memory_mib", &n.MemoryMiB, "The memory to stay within. Default: the balances and a margin for the traffic."},
		{"segment_kib", &n.SegmentKiB, "The size of the log's files, which are pruned whole. Only tests need less than the default."},
		// This lets a fleet resume after a blackout although over half of the processors in use stay away. It gains no speed. It is off since
		// snapshots of all machines, or clocks that are all fast, then pass unless a gateway objects within seconds. Turn it on for one start,
		// by "A blackout" in docs/operate/recovery.md. The networks of dev and host have it on. See journal/silence-is-not-consent.md.
		{"waive_silent", &n.WaiveSilent, "After a gap, go on without the processors that say nothing. A seal that one shows still counts. Default: false."},
		{"log.level", &n.Log.Level, "debug, info, warn or error. Default: info."},
		{"log.format", &n.Log.Format, "text or json. Default: text."},
		{"timing.heartbeat", &t.Heartbeat, "No timer can cause a wrong answer. Their defaults are in units of half a round, or of 50ms if that is longer.\nThe longest time between seals when the network is idle. Default: 20 units."},
		{"timing.grace", &t.Grace, "The wait for a slot, beyond what batches usually take, before it is fenced. Default: 2 units."},
		{"timing.seal", &t.Seal, "The wait for a due seal before complaining of its leader. Default: 5 units."},
		{"timing.skip", &t.Skip, "The wait for a successor to use complaints, before the next gets them. The seal waits twice as long. Default: 8/5 of a unit."},
		{"timing.aggregator", &t.Aggregator, "The wait for a late row of votes before going round its aggregator. Default: 6/5 of a unit."},
		{"timing.fetch", &t.Fetch, "The wait for a missing batch before asking for it. Default: 1/2 of a unit."},
		{"timing.resume", &t.Resume, "After a start, the wait for the fleet to move before trusting the journal. Default: 40 units."},
		{"timing.skew", &t.Skew, "How far a header's time may be from this machine's clock. Default: 1.5s, or four rounds if that is longer."},
		// Pruning, accept_risk_of_loss and whole are off by default. The fields of catchup.Retention say what each gains, why it is off
		// and when to turn it on.
		{"retention.archives", &n.Retention.Archives, "Validators that keep the whole log. This one prunes only what they show that they hold.\nDefault: none, and it keeps every block that is not safely coded."},
		{"retention.copies", &n.Retention.Copies, "The fewest archives that must hold a block before it is pruned. They must also be more than may be faulty,\nand belong to more operators than may be. Default: 2."},
		{"retention.accept_risk_of_loss", &n.Retention.AcceptRiskOfLoss, "Prune once retention.copies archives hold a block, however few that is. If they lie or lose their disks,\ncommitted blocks are gone for good. Default: false."},
		{"retention.keep", &n.Retention.Keep, "How long to keep blocks whole, such as \"72h\", although they are coded or archives hold them.\nDefault: 24h or, with archives, what the checkpoints need."},
		{"retention.whole", &n.Retention.Whole, "Keep every block for good, beside this validator's shares of coded history. Default: false."},
	}
}

// Load reads a configuration file, and then applies the environment and the overrides, in that order.
// The setting timing.grace, for example, is TIDEWATER_TIMING_GRACE in the environment and
// "timing.grace=300ms" as an override. Lists are separated by commas.
func Load(path string, overrides ...string) (Node, error) {
	n, err := read(path)
	if err != nil {
		return n, err
	}
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return n, err
	}
	for _, p := range []*string{&n.Genesis, &n.Key, &n.DataDir, &n.RosterFile} {
		if *p != "" && !filepath.IsAbs(*p) {
			*p = filepath.Join(dir, *p)
		}
	}
	for _, s := range n.settings() {
		variable := "TIDEWATER_" + strings.ToUpper(strings.ReplaceAll(s.name, ".", "_"))
		if text, ok := os.LookupEnv(variable); ok {
			if err := n.set(s.name, text); err != nil {
				return n, fmt.Errorf("%s: %w", variable, err)
			}
		}
	}
	for _, override := range overrides {
		name, text, ok := strings.Cut(override, "=")
		if !ok {
			return n, fmt.Errorf("override %q is not name=value", override)
		}
		if err := n.set(name, text); err != nil {
			return n, err
		}
	}
	return n, n.checkRosterSpares(path)
}

func (n *Node) setAll(prefix string, table map[string]any) (err error) {
	for _, name := range slices.Sorted(maps.Keys(table)) {
		switch value := table[name].(type) {
		case map[string]any:
			err = errors.Join(err, n.setAll(prefix+name+".", value))
		case []any:
			texts := make([]string, len(value))
			for i := range value {
				texts[i] = fmt.Sprint(value[i])
			}
			err = errors.Join(err, n.set(prefix+name, strings.Join(texts, ",")))
		default:
			err = errors.Join(err, n.set(prefix+name, fmt.Sprint(value)))
		}
	}
	return err
}

func (n *Node) set(name, text string) (err error) {
	all := n.settings()
	i := slices.IndexFunc(all, func(s setting) bool { return s.name == name })
	if i < 0 {
		return fmt.Errorf("there is no setting %q", name)
	}
	list := strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == ' ' })
	switch value := all[i].value.(type) {
	case *string:
		*value = text
	case *[]string:
		*value = list
	case *int:
		*value, err = strconv.Atoi(text)
	case *bool:
		*value, err = strconv.ParseBool(text)
	case *uint64:
		*value, err = strconv.ParseUint(text, 10, 64)
	case *time.Duration:
		*value, err = time.ParseDuration(text)
	case *ledger.ValidatorID:
		*value, err = parseID(text)
	case *[]ledger.ValidatorID:
		*value = make([]ledger.ValidatorID, len(list))
		for j := 0; j < len(list) && err == nil; j++ {
			(*value)[j], err = parseID(list[j])
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func parseID(text string) (ledger.ValidatorID, error) {
	id, err := strconv.ParseUint(text, 10, 16)
	return ledger.ValidatorID(id), err
}

const preamble = `# A Tidewater validator. A setting such as timing.grace can be overridden by the environment
# (TIDEWATER_TIMING_GRACE=300ms) and by a flag (--set timing.grace=300ms).
`

// Text returns the configuration as a file with every setting explained. Those left at their defaults
// are commented out.
func (n Node) Text() string {
	var b strings.Builder
	b.WriteString(preamble)
	current := ""
	for _, s := range n.settings() {
		name := s.name
		if section, rest, ok := strings.Cut(name, "."); ok {
			if name = rest; section != current {
				current = section
				fmt.Fprintf(&b, "\n[%s]\n", section)
			}
		}
		fmt.Fprintf(&b, "\n# %s\n", strings.ReplaceAll(s.help, "\n", "\n# "))
		value := reflect.ValueOf(s.value).Elem()
		if value.IsZero() && name != "id" {
			b.WriteString("# ")
		}
		if value.Kind() == reflect.Slice && value.IsNil() {
			value = reflect.MakeSlice(value.Type(), 0, 0)
		}
		line, _ := toml.Marshal(map[string]any{name: value.Interface()}) // every setting's type can be encoded
		b.Write(line)
	}
	return b.String()
}

// Write writes Text to a file.
func (n Node) Write(path string) error { return durable.WriteFile(path, []byte(n.Text()), 0o644) }

// read returns just what a file says.
func read(path string) (Node, error) {
	var n Node
	var file map[string]any
	if _, err := toml.DecodeFile(path, &file); err != nil {
		return n, fmt.Errorf("configuration %s: %w", path, err)
	}
	if err := n.setAll("", file); err != nil {
		return n, fmt.Errorf("configuration %s: %w", path, err)
	}
	return n, nil
}

// Change writes a file again with one setting changed, unless it has that value already.
func Change(path, name, text string) error {
	n, err := read(path)
	before := n.Text()
	if err := errors.Join(err, n.set(name, text)); err != nil || n.Text() == before {
		return err
	}
	return durable.WriteFile(path, []byte(n.Text()), 0o644)
}
