// Package logcache keeps what a processor has derived from the sealed log, in such a way that no state of the
// folder can pass for something that it is not.
//
// A folder holds parts. A part is a file that never changes, and that covers the blocks after one cursor up to
// another. There is no manifest: each part names its own two cursors, and Open follows those names from part to
// part, to find the chain that reaches furthest. Three facts then prove everything that is read from the chain:
//
//  1. Every page of a part carries a checksum that depends on the part's random name and on the page's number, and
//     is checked whenever the page is read. So a read gives the bytes that were written there, or an error.
//  2. A part was written from verified blocks, and a cursor holds a header's hash. So a part is right for every log
//     that contains its last header, and if that is so, the same holds for the parts before it.
//  3. The client compares the chain's last cursor with the sealed log before anything is served from the chain.
//
// A folder that was copied while in use, mixed from several backups or cut short therefore gives a shorter chain at
// worst, and the rest is read from the log again. The checksums guard against accidents. They do not guard against
// someone who can write to the folder, who could as well replace the program.
package logcache

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	partSuffix  = ".part"
	draftSuffix = ".draft" // a part that is still being written
)

// Owner says whose data a folder holds, and in which format.
type Owner struct {
	Network   canon.Hash
	Processor ledger.ProcessorID
	// Format names the layout of a part's contents. A folder with a part of any other format is refused.
	Format string
	// NewLayout, if not nil, returns a value into which every Part.Layout must decode.
	NewLayout func() canon.Value
}

// Pace says how much may gather in memory, which is what a crash makes the owner read from the log again.
type Pace struct {
	Records  int           // the default is the owner's
	Interval time.Duration // the default is 15 s
}

// Or fills in the defaults.
func (p Pace) Or(records int) Pace {
	return Pace{Records: cmp.Or(p.Records, records), Interval: cmp.Or(p.Interval, 15*time.Second)}
}

// Folder is a directory of parts, which one process at a time may use. It is safe for concurrent use.
type Folder struct {
	dir   string
	owner Owner
	log   *slog.Logger

	mu   sync.Mutex
	lock *flock.Flock
}

// Open opens or creates a folder, and returns the chain of parts that reaches furthest. It deletes the owner's
// other parts. It reads one page of each file, so damage to the others shows only when they are read. If a read
// fails, and the chain might be longer with that file, it changes nothing and returns the failure.
//
// The chain starts at genesis or, if retention is not zero, anywhere that is at least that far in the past.
func Open(dir string, owner Owner, retention time.Duration, log *slog.Logger) (*Folder, []*Part, error) {
	f := &Folder{dir: dir, owner: owner, log: log}
	if err := f.claim(); err != nil {
		return nil, nil, err
	}
	found, err := list(dir, owner)
	if err != nil {
		return nil, nil, errors.Join(err, f.Close())
	}
	parts := found.parts
	startBy := time.Now().Add(-retention).UnixNano()
	chain := longestChain(parts, func(at writer.Cursor) bool { return at.Height == 0 || retention > 0 && at.Time <= startBy })
	for _, failure := range found.unread {
		if !outreaches(chain, failure.Part) {
			return nil, nil, errors.Join(failure, f.Close())
		}
		log.Warn("a file cannot be read, and others have its blocks", "error", failure)
	}
	if err := f.renewLock(); err != nil {
		return nil, nil, errors.Join(err, f.Close())
	}
	f.tidy(found)
	chained := map[*Part]bool{}
	for _, part := range chain {
		chained[part] = true
	}
	f.Remove(slices.DeleteFunc(parts, func(part *Part) bool { return chained[part] })...)
	return f, chain, nil
}

// outreaches reports whether a chain goes as far as the name of a part says that it does.
func outreaches(chain []*Part, part *Part) bool {
	var from, to uint64
	_, err := fmt.Sscanf(filepath.Base(part.path), "%d-%d-", &from, &to)
	return err == nil && len(chain) > 0 && chain[len(chain)-1].To.Height >= to
}

// Check returns the error with which Open would refuse a folder for its format. It changes nothing.
func Check(dir string, owner Owner) error {
	_, err := list(dir, owner)
	return format.Refusal(err)
}

// listing sorts the files of a folder.
type listing struct {
	parts   []*Part // the owner's
	drafts  []string
	damaged []*Damage
	unread  []*Damage
	foreign int
}

func list(dir string, owner Owner) (*listing, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	found := new(listing)
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		if strings.HasSuffix(path, draftSuffix) {
			found.drafts = append(found.drafts, path)
		} else if strings.HasSuffix(path, partSuffix) && file.Type().IsRegular() {
			if err := found.add(path, owner); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

func (l *listing) add(path string, owner Owner) error {
	part, err := readPart(path)
	damage, damaged := errors.AsType[*Damage](err)
	switch {
	case IsUnread(err):
		l.unread = append(l.unread, damage)
	case damaged:
		l.damaged = append(l.damaged, damage)
	case part != nil && !part.owner.Network.IsZero() && part.owner.Network != owner.Network:
		l.foreign++ // in whatever format
	case err != nil:
		return err
	case part.owner.Network != owner.Network || part.owner.Processor != owner.Processor:
		l.foreign++ // a mistake in a flag must not cost somebody else's cache
	case part.owner.Format != owner.Format:
		return &format.Unknown{File: path, Reason: fmt.Errorf("format %q, but this program reads %q", part.owner.Format, owner.Format)}
	default:
		if l.parts = append(l.parts, part); owner.NewLayout != nil {
			return part.Decode(part.Layout, owner.NewLayout())
		}
	}
	return nil
}

// tidy deletes the files that can never be of use.
func (f *Folder) tidy(found *listing) {
	for _, path := range found.drafts {
		f.remove(path)
	}
	for _, damage := range found.damaged {
		f.log.Warn("deleting a damaged file; its blocks will be read from the log again", "error", damage)
		f.Remove(damage.Part)
	}
	if found.foreign > 0 {
		f.log.Warn("ignoring files of another processor or network", "dir", f.dir, "files", found.foreign)
	}
}

// longestChain links parts from a possible start to the greatest height. Of two ways there, it takes the one that
// starts earlier, and the longer part first.
func longestChain(parts []*Part, mayStart func(writer.Cursor) bool) []*Part {
	type way struct {
		first *Part
		reach uint64
	}
	// Every part ends higher than it begins, so in this order the ways onward from a part are known before it is met.
	slices.SortFunc(parts, func(a, b *Part) int {
		return cmp.Or(cmp.Compare(b.From.Height, a.From.Height), cmp.Compare(b.To.Height, a.To.Height))
	})
	best := map[writer.Cursor]way{}
	var start writer.Cursor
	for _, part := range parts {
		reach := max(part.To.Height, best[part.To].reach)
		if reach > best[part.From].reach {
			best[part.From] = way{part, reach}
		}
		if mayStart(part.From) && reach >= best[start].reach {
			start = part.From
		}
	}
	var chain []*Part
	for part := best[start].first; part != nil; part = best[part.To].first {
		chain = append(chain, part)
	}
	return chain
}

// Remove deletes parts. One that survives, through a crash or an error, does no harm: it is still true.
// Parts that are dropped along with one that could not be read are left for the next Open to judge.
func (f *Folder) Remove(parts ...*Part) {
	if slices.ContainsFunc(parts, func(part *Part) bool { return part.unread.Load() }) {
		return
	}
	for _, part := range parts {
		f.remove(part.path)
	}
}

func (f *Folder) remove(path string) {
	err := os.Remove(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		f.log.Warn("a file that is no longer needed could not be deleted", "error", err)
	}
}
