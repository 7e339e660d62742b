package node

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A validator's arrival is its first start since its machine was new, lost or set back. It knows what it has done only from then on.
// So a missing mark shows that it has not begun a restart order only if that order was proposed after the arrival.

func (n *node) arrivalFile() string {
	return filepath.Join(filepath.Dir(n.setup.RosterFile), fmt.Sprintf("arrived-%d-%x", n.setup.ID, n.setup.Founding.Network[:8]))
}

// arrival is what that file has.
type arrival struct {
	date int64 // in Unix seconds; zero if an earlier release saw it, and beyond any order's if the file cannot be read
	// marked is the hash of the last order that has been given its mark for being older, so that an operator can take that off.
	marked string
}

func (n *node) readArrival() (a arrival) {
	text, err := os.ReadFile(n.arrivalFile())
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

func (n *node) noteArrival(a arrival) {
	if err := durable.WriteFile(n.arrivalFile(), fmt.Appendln(nil, a.date, a.marked), 0o644); err != nil {
		n.log.Warn("nothing would show that a restart order is older than this machine's last restoration", "error", err)
	}
}

// missed reports whether the validator may have begun an order before it arrived. One of protocol 6 has no date.
func (a arrival) missed(order *ledger.Roster) bool {
	date := order.LeftOut().Date
	return date != 0 && date < a.date && a.marked != order.Hash.String()
}
