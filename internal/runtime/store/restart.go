package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// VoteUnder makes the write-ahead log one of a roster's last restart order, after Load. If it was of another, its votes are dropped,
// and its Floor with them. That happens once: the mark is written after the old votes have gone, and before any new one.
func (s *Store) VoteUnder(roster *ledger.Roster) error {
	var order uint64
	if incarnation := roster.Incarnation(); incarnation != roster.Network {
		order = binary.BigEndian.Uint64(incarnation[:]) | 1
	}
	if order == s.order.value.Load() {
		return nil
	}
	if err := s.fail(s.protocol.raise(roster.Protocol)); err != nil { // an older program would not see the order
		return err
	}
	if err := s.dropVotes(); err != nil {
		return err
	}
	s.keeping.Lock()
	defer s.keeping.Unlock()
	return s.fail(s.order.set(order))
}

func (s *Store) dropVotes() error {
	if err := s.Append(new(wal.Lost)); err != nil {
		return err
	}
	s.wal.mu.Lock()
	defer s.wal.mu.Unlock()
	s.wal.live.Records = nil
	return s.fail(s.rotate())
}

// While the folder givingUp exists, the store's files are on their way into it. It is then named givenUp and a number.
const givingUp, givenUp = "giving-up", "given-up-"

// GiveUp has the next Open move all that the store holds into a folder of its own, and begin as on a lost disk.
func (s *Store) GiveUp() error { return s.fail(s.root.at(s.root.join(givingUp)).make()) }

// ownNames are the store's files and folders. The data folder may have others, such as its operator's.
var ownNames = []string{
	"log", "archive", "checkpoints", "coded-profiles", treeName, "network", "order", "profiles", "pruned", "pruned-fleet", "safe", "validator", "volumes",
}

// finishGivingUp may be interrupted anywhere.
func (f folder) finishGivingUp() error {
	aside := f.at(f.join(givingUp))
	if _, err := f.fs.Stat(aside.path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	names, err := f.fs.List(f.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		if slices.Contains(ownNames, name) || strings.HasPrefix(name, tentativeName) {
			if err := f.fs.Rename(f.join(name), aside.join(name)); err != nil {
				return fmt.Errorf("putting aside a log that was given up: %w", err)
			}
		}
	}
	number := 1
	for slices.Contains(names, fmt.Sprint(givenUp, number)) {
		number++
	}
	if err := errors.Join(aside.sync(), f.sync()); err != nil {
		return err
	}
	if err := f.fs.Rename(aside.path, f.join(fmt.Sprint(givenUp, number))); err != nil {
		return err
	}
	return f.sync()
}
