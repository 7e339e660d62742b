// Package stamp lets a validator find out that its folder may lack votes that it has cast, although every checksum in it is sound.
//
// Before the first vote of a run, the folder gets a stamp: a file whose name has that run's number, and the file's own inode and
// time of birth. No copy of the file has the same two. A snapshot of the volume does, so a trail on another disk also says which
// run voted last, and how far the write-ahead log then reached. The trail is never ahead of what the folder has synced. So
// neither accuses a folder that has only lost power. The trail is made before the first vote, so one that is missing is a sign too.
//
// A folder in which a program that makes no stamps has run last is judged by its files' times, which show a copy or a move.
package stamp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// All is in the name, so that a stamp cannot be damaged, and needs no read.
const nameFormat = "stamp-%d-%d-%d-%d"

type stamp struct {
	validator ledger.ValidatorID
	run       uint64
	identity
}

// identity tells a file from its copies.
type identity struct {
	inode uint64
	born  uint64 // zero if the file system does not say, which can change with the kernel
}

func (a identity) is(b identity) bool {
	return a.inode == b.inode && (a.born == b.born || a.born == 0 || b.born == 0)
}

func (s stamp) name() string { return fmt.Sprintf(nameFormat, s.validator, s.run, s.inode, s.born) }

// stampsIn returns several if a run ended between making its own and removing the last, or a copy was laid over the folder.
func stampsIn(folder string) (found []stamp, err error) {
	files, err := os.ReadDir(folder)
	for _, file := range files {
		var s stamp
		if _, err := fmt.Sscanf(file.Name(), nameFormat, &s.validator, &s.run, &s.inode, &s.born); err == nil && s.name() == file.Name() {
			found = append(found, s)
		}
	}
	return found, err
}

// put leaves the folder with one stamp, which is durable.
func put(folder string, validator ledger.ValidatorID, run uint64) error {
	return putAs(folder, validator, run, identityOf)
}

// putAs is put with another source of the stamp's identity. An old stamp that cannot be reached stays.
func putAs(folder string, validator ledger.ValidatorID, run uint64, identify func(path string) (identity, error)) error {
	old, err := stampsIn(folder)
	if err != nil {
		return err
	}
	const text = "The validator tells by this file's name whether its folder is a copy. Do not delete it.\n"
	draft, s := filepath.Join(folder, "stamp"), stamp{validator: validator, run: run}
	if err := durable.WriteFile(draft, []byte(text), 0o644); err != nil {
		return err
	}
	if s.identity, err = identify(draft); err != nil {
		return err
	}
	if err := durable.Rename(draft, filepath.Join(folder, s.name())); err != nil {
		return err
	}
	for _, o := range old {
		if path := filepath.Join(folder, o.name()); o != s && !disk.Unreachable(disk.OS, path) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return errors.Join(err, durable.SyncDir(folder))
}

// Adopt makes a copied folder count as the original, and leaves it to the trail to say whether it is old.
// Only whoever knows that the trail is the true one, or that there was none, may call it.
func Adopt(folder string, validator ledger.ValidatorID) error {
	found, err := stampsIn(folder)
	if err != nil || len(found) > 1 {
		return err
	} else if len(found) == 0 {
		return put(folder, validator, 0)
	}
	s := found[0]
	if actual, err := identityOf(filepath.Join(folder, s.name())); err != nil || actual.is(s.identity) {
		return err
	}
	return errors.Join(noteUntrailed(folder), put(folder, s.validator, s.run))
}

// OriginSize is the length of an Origin.
const OriginSize = 16

// Origin returns bytes by which IsOrigin tells a folder from its copies.
func Origin(folder string) ([]byte, error) {
	id, err := identityOf(folder)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, id.inode), id.born), err
}

// IsOrigin reports whether some bytes are known to begin with a folder's Origin.
func IsOrigin(folder string, origin []byte) bool {
	id, err := identityOf(folder)
	return err == nil && len(origin) >= OriginSize && id.is(identity{binary.BigEndian.Uint64(origin), binary.BigEndian.Uint64(origin[8:])})
}
