// Package config reads and writes the files that a node is given: its configuration, its keys and
// genesis. None of them lives in the data directory, so losing that disk loses only what peers also hold.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Node is a validator's configuration. The zero value of a field means its default; settings describes
// each one.
type Node struct {
	ID         ledger.ValidatorID
	Genesis    string
	Key        string
	DataDir    string
	RosterFile string
	Listen     string
	HTTP       string
	Peers      []string
	Threads    int
	MemoryMiB  int
	HistoryMiB int
	SegmentKiB int
	Log        Log
	Timing     validator.Timing
	Retention  catchup.Retention

	WaiveSilent bool
}

// Log says what is written to standard error.
type Log struct{ Level, Format string }

// Setup is a configuration that has been checked, with the files that it names.
type Setup struct {
	Node      // with defaults filled in
	Founding  *ledger.Roster
	Secrets   *Key
	Level     slog.Level
	Addresses map[ledger.ValidatorID]string // from Peers
}

// Resolve reads genesis and the key, fills in defaults, and refuses settings that contradict each other.
func (n Node) Resolve() (*Setup, error) {
	if n.Genesis == "" || n.Key == "" || n.DataDir == "" {
		return nil, errors.New("genesis, key and data_dir must all be set")
	}
	genesis, err := LoadGenesis(n.Genesis)
	if err != nil {
		return nil, err
	}
	s := &Setup{Node: n, Founding: ledger.NewRoster(genesis)}
	s.RosterFile = cmp.Or(n.RosterFile, s.FormerRosterFile(), RosterFileOf(n.Key))
	if s.Secrets, err = LoadKey(n.Key, Validator); err != nil {
		return nil, err
	}
	err = errors.Join(s.checkIdentity(), s.checkPaths(), s.resolveAddresses(), s.resolveTiming(), s.Retention.Check(s.ID), s.resolveLog())
	if n.Threads < 0 || n.MemoryMiB < 0 || n.HistoryMiB < 0 || n.SegmentKiB < 0 {
		err = errors.Join(err, errors.New("threads, memory_mib, history_mib and segment_kib cannot be negative"))
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// checkIdentity catches a key file under the wrong id. A key that genesis does not have at all may
// have come by amendment, which only the log can tell.
func (s *Setup) checkIdentity() error {
	identity := s.Secrets.Public()
	for id, v := range s.Founding.Validators {
		if v.Identity == identity && id != int(s.ID) {
			return fmt.Errorf("id is %d, but the key is that of validator %d", s.ID, id)
		}
	}
	return nil
}

func (s *Setup) isInDataDir(file string) bool {
	dir, _ := filepath.Abs(s.DataDir) // without a working directory, relative paths do not open either
	path, _ := filepath.Abs(file)
	return strings.HasPrefix(path, dir+string(filepath.Separator))
}

func (s *Setup) checkPaths() error {
	for _, file := range []string{s.Key, s.Genesis, s.RosterFile} {
		if s.isInDataDir(file) {
			return fmt.Errorf("%s is inside data_dir, where a lost disk would take it", file)
		}
	}
	return s.checkRosterSpares(s.Key, s.Genesis)
}

func (n *Node) checkRosterSpares(files ...string) error {
	if noted, err := os.Stat(n.RosterFile); err == nil {
		for _, file := range files {
			if other, err := os.Stat(file); err == nil && os.SameFile(noted, other) {
				return fmt.Errorf("roster_file would overwrite %s", file)
			}
		}
	}
	return nil
}

func (s *Setup) resolveAddresses() error {
	if s.Listen == "" && !s.Founding.Has(s.ID) {
		return fmt.Errorf("validator %d is not in genesis, so listen must be set", s.ID)
	} else if s.Listen == "" {
		s.Listen = s.Founding.Validators[s.ID].Address
	}
	if err := CheckAddress(s.Listen); err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	if err := CheckAddress(s.HTTP); s.HTTP != "" && err != nil {
		return fmt.Errorf("http: %w", err)
	} else if _, port, _ := net.SplitHostPort(s.HTTP); s.HTTP == s.Listen && port != "0" {
		return fmt.Errorf("listen and http are both %s", s.HTTP)
	}
	s.Addresses = map[ledger.ValidatorID]string{}
	for _, peer := range s.Peers {
		name, address, _ := strings.Cut(peer, "=")
		id, err := strconv.ParseUint(name, 10, 16)
		if err != nil || CheckAddress(address) != nil {
			return fmt.Errorf("peers: %q is not id=host:port", peer)
		}
		s.Addresses[ledger.ValidatorID(id)] = address
	}
	return nil
}

func (s *Setup) resolveTiming() error {
	round := s.Founding.Genesis.Params.Round
	defaults := Node{Timing: validator.DefaultTiming(round)}
	usual := defaults.settings()
	for i, setting := range s.settings() {
		if d, ok := setting.value.(*time.Duration); ok {
			*d = cmp.Or(*d, *usual[i].value.(*time.Duration))
		}
	}
	if err := s.Timing.Check(round); err != nil {
		return fmt.Errorf("timing: %w", err)
	}
	return nil
}

func (s *Setup) resolveLog() error {
	if s.Level.UnmarshalText([]byte(cmp.Or(s.Log.Level, "info"))) != nil {
		return fmt.Errorf("log.level must be debug, info, warn or error, not %q", s.Log.Level)
	}
	if s.Log.Format = cmp.Or(s.Log.Format, "text"); s.Log.Format != "text" && s.Log.Format != "json" {
		return fmt.Errorf("log.format must be text or json, not %q", s.Log.Format)
	}
	return nil
}

// RosterFileOf returns where the program that holds a key renews its anchor, unless it is told otherwise.
func RosterFileOf(key string) string { return key + ".roster" }
