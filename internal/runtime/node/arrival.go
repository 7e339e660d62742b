package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A validator's arrival is its first start since its machine was new, lost or set back. It knows what it has done only from then on.
// So a missing mark shows that it has not begun a restart order only if that order was proposed after the arrival.

func (n *node) arrivalBeside(rosterFile string) string {
	return filepath.Join(filepath.Dir(rosterFile), fmt.Sprintf("arrived-%d-%x", n.setup.ID, n.setup.Founding.Network[:8]))
}

// arrival is what that file has.
type arrival struct {
	date int64 // in Unix seconds; zero if an earlier release saw it, and beyond any order's if the file cannot be read
	// marked is the hash of the last order that has been given its mark for being older, so that an operator can take that off.
	marked string
}

// readArrival takes the latest date in any place where it may have been noted: roster_file can move, and a command that is
// typed on an empty data_dir may know only the default. It reports whether the validator's own file lacks that date.
func (n *node) readArrival() (a arrival, elsewhere bool) {
	a = readArrivalFile(n.arrivalBeside(n.setup.RosterFile))
	for _, rosterFile := range []string{cmp.Or(n.setup.FormerRosterFile(), n.setup.RosterFile), config.RosterFileOf(n.setup.Key)} {
		if other := readArrivalFile(n.arrivalBeside(rosterFile)); other.date > a.date {
			a, elsewhere = other, other.date != math.MaxInt64 // a later start may be able to read it
		}
	}
	return a, elsewhere
}

func readArrivalFile(path string) (a arrival) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return a
	}
	date, marked, _ := strings.Cut(strings.TrimSpace(string(text)), " ")
	if a.date, err = strconv.ParseInt(date, 10, 64); err != nil {
		a.date = math.MaxInt64
	}
	a.marked = marked
	return a
}

func (n *node) writeArrival(a arrival) error {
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
	return date != 0 && date < a.date && a.marked != order.Hash.String()
}
