package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A validator's arrival is its first start since its machine was new, lost or set back. It knows what it has done only from then on.
// So a missing mark shows that it has not begun a restart order only if that order was proposed after the arrival.

func (n *node) arrivalBeside(rosterFile string) string {
	if whole, err := filepath.Abs(rosterFile); err == nil { // so that paths can be compared
		rosterFile = whole
	}
	return filepath.Join(filepath.Dir(rosterFile), fmt.Sprintf("arrived-%d-%x", n.setup.ID, n.setup.Founding.Network[:8]))
}

// arrival is what that file has.
type arrival struct {
	date int64 // in Unix seconds; zero if an earlier release saw it
	// marked is the hash of the last order that has been given its mark for being older, so that an operator can take that off.
	marked string
	// unsure is set if a file could not be read. That may have any date up to now, and may be later than the marking.
	unsure bool
}

const unsureWord = "unsure"

// readArrival takes the latest date in any place where it may have been noted: roster_file can move, and a command that is
// typed on an empty data_dir may know only the default. It reports whether the validator's own file must take that date.
func (n *node) readArrival() (a arrival, elsewhere bool) {
	own, byKey := n.arrivalBeside(n.setup.RosterFile), n.arrivalBeside(config.RosterFileOf(n.setup.Key))
	former := n.arrivalBeside(cmp.Or(n.setup.FormerRosterFile(), n.setup.RosterFile))
	unread := false
	for _, path := range []string{own, former, byKey} {
		if found, err := readArrivalFile(path); err != nil {
			n.log.Warn("no restart order is begun without an operator, since this machine may have been restored after its proposal", "error", err)
			unread, elsewhere = true, elsewhere || path != own && path != byKey // no later start looks there
		} else if found.date > a.date {
			a, elsewhere = found, elsewhere || path != own
		}
	}
	if unread {
		if a.date = max(a.date, time.Now().Unix()); !a.unsure || elsewhere {
			a.marked = ""
		}
	}
	a.unsure = unread
	return a, elsewhere
}

func readArrivalFile(path string) (a arrival, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return a, nil
	} else if err != nil {
		return a, err
	}
	date, rest, _ := strings.Cut(strings.TrimSpace(string(text)), " ")
	if a.date, err = strconv.ParseInt(date, 10, 64); err != nil {
		return arrival{}, fmt.Errorf("%s is damaged: %w", path, err)
	}
	a.marked, a.unsure = strings.CutSuffix(rest, " "+unsureWord)
	return a, nil
}

func (n *node) writeArrival(a arrival) error {
	if a.unsure {
		a.marked += " " + unsureWord
	}
	return durable.WriteFile(n.arrivalBeside(n.setup.RosterFile), fmt.Appendln(nil, a.date, a.marked), 0o644)
}

func (n *node) noteArrival(a arrival) {
	if err := n.writeArrival(a); err != nil {
		n.log.Warn("nothing would show that a restart order is older than this machine's last restoration", "error", err)
	}
}

// missed reports whether the validator may have begun an order before it arrived. One of protocol 6 has no date.
func (a arrival) missed(order *ledger.Roster) bool {
	date := order.LeftOut().Date
	return date != 0 && (date < a.date || a.unsure) && a.marked != order.Hash.String()
}
