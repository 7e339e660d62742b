package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A validator speaks only to the keys of a roster, and an empty disk has only genesis. It cannot take a later one from a
// stranger, since operators' retired keys can approve anything. So it notes the roster of its own log outside that disk.

// history is the part of a Plan that says who is in the fleet.
type history struct {
	Amendments []*ledger.Amendment `json:"amendments"`
}

// laterRoster says whom to speak to until the log has caught up. A copy of /plan that an operator has put on the disk
// comes first, and then the validator's own note. Only the note binds the protocol, since the copy may be a liar's.
func (n *node) laterRoster() (later, noted *ledger.Roster, err error) {
	noted, _, err = n.readRoster(n.setup.RosterFile)
	if err == nil {
		n.noted = len(noted.Amendments)
	} else if noted = n.setup.Founding; !errors.Is(err, os.ErrNotExist) {
		n.log.Warn("roster_file is damaged, or of another network, and is ignored", "file", n.setup.RosterFile, "error", err)
	}
	path := filepath.Join(n.setup.DataDir, "roster.json")
	given, text, err := n.readRoster(path)
	if errors.Is(err, os.ErrNotExist) {
		return noted, noted, nil
	} else if err != nil {
		// Going on without it would speak to the keys that it had retired.
		return nil, nil, fmt.Errorf("%s is not a copy of this network's /plan: %w; save a running validator's /plan there again", path, err)
	}
	n.given = &givenRoster{given, path, text}
	if len(given.Amendments) < n.noted && noted.After(len(given.Amendments)).Hash == given.Hash {
		return noted, noted, nil // the copy is only older
	}
	return given, noted, nil
}

func (n *node) readRoster(path string) (roster *ledger.Roster, text []byte, err error) {
	if text, err = os.ReadFile(path); err != nil {
		return nil, nil, err
	}
	var h history
	if err := json.Unmarshal(text, &h); err != nil {
		return nil, nil, err
	}
	roster, err = n.setup.Founding.Follow(keys.BLS, h.Amendments)
	return roster, text, err
}

// givenRoster is a roster.json, as the start found it.
type givenRoster struct {
	*ledger.Roster
	path string
	text []byte
}

// dropGivenRoster deletes roster.json once it guards nothing, since damage to it would stop a start. That takes all its
// amendments in both the log and the note, as either may be lost. A file that has changed is meant for the next start.
func (n *node) dropGivenRoster() {
	given, logged := n.given, n.feed.latest().books.Roster
	if given == nil || min(len(logged.Amendments), n.noted) < len(given.Amendments) {
		return
	}
	n.given = nil
	if text, err := os.ReadFile(given.path); err != nil || !bytes.Equal(text, given.text) || logged.After(len(given.Amendments)).Hash != given.Hash {
		return
	}
	if err := os.Remove(given.path); err != nil {
		n.log.Warn("roster.json is no longer needed, but cannot be deleted", "error", err)
		return
	}
	n.log.Info("deleted roster.json, since the log and roster_file have all its amendments")
}

// noteRoster never goes back to an earlier roster, as a log does that is being fetched again.
func (n *node) noteRoster(now time.Time, failing *trouble) {
	amendments := n.feed.latest().books.Roster.Amendments
	if n.setup.RosterFile == "" || len(amendments) <= n.noted || !failing.due(now) {
		return
	}
	if err := durable.WriteJSON(n.setup.RosterFile, history{amendments}, 0o600); err != nil {
		n.log.Warn("the roster cannot be noted, so after a lost disk this validator may need a roster.json", "error", err,
			"action", "set roster_file to a path that it can write, on another disk than data_dir")
		return
	}
	n.noted = len(amendments)
	failing.ended()
}
