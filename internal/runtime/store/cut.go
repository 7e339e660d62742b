package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A restart order gives up the blocks above its header, and nothing else: this disk may have the only copy of an earlier block, share
// or profile. So the log is cut back there. Each step may be interrupted, and the next Open takes them all again.

// While the folder givingUp exists, files are on their way into it. It is then named givenUp and a number.
// It has the last height that is kept. So has the file untrimmedName, until a state has come that far and says which profiles are kept.
const givingUp, givenUp, keptName, untrimmedName = "giving-up", "given-up-", "kept", "untrimmed"

// GiveUp has the next Open move all that lies above a height into a folder of its own, and forget every vote.
// With zero, it begins as on a lost disk.
func (s *Store) GiveUp(kept uint64) error {
	draft := s.root.at(s.root.join(givingUp + draftSuffix))
	err := draft.make()
	if err == nil {
		err = draft.save(keptName, codeNumber(&kept))
	}
	if err == nil {
		err = cmp.Or(s.root.fs.Rename(draft.path, s.root.join(givingUp)), s.root.sync())
	}
	return s.fail(err)
}

// ownNames are the store's files and folders. The data folder may have others, such as its operator's.
var ownNames = []string{
	"log", "archive", "checkpoints", "coded-profiles", "extras", treeName, "network", "order", "profiles", "pruned", "pruned-fleet", "safe", "validator", "volumes",
	untrimmedName, "widened",
}

// finishGivingUp reports whether it has cut the log back.
func finishGivingUp(root folder, options Options) (cut bool, err error) {
	names, err := root.fs.List(root.path)
	if err != nil || !slices.Contains(names, givingUp) {
		return false, err
	}
	aside, kept := root.at(root.join(givingUp)), new(mark)
	if err := kept.open(aside, keptName); err != nil {
		return false, err
	}
	if cut = kept.value.Load() > 0; cut {
		err = cutBack(root, aside, kept.value.Load(), options)
	} else {
		err = root.move(aside, slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return !slices.Contains(ownNames, name) && !strings.HasPrefix(name, tentativeName)
		})...)
	}
	if err != nil {
		return false, fmt.Errorf("putting aside the blocks that were given up: %w", err)
	}
	number := 1
	for slices.Contains(names, fmt.Sprint(givenUp, number)) {
		number++
	}
	if err := root.fs.Rename(aside.path, root.join(fmt.Sprint(givenUp, number))); err != nil {
		return false, err
	}
	return cut, root.sync()
}

// move gives files the same names in another folder, durably. It passes over those that are absent.
func (f folder) move(to folder, names ...string) error {
	if err := to.make(); err != nil {
		return err
	}
	for _, name := range names {
		if err := f.fs.putAside(f.join(name), to.join(name)); err != nil && !isLost(err) {
			return err
		}
	}
	return errors.Join(to.sync(), f.sync())
}

// cutBack has a store of its own, so that the next reads only what is left.
func cutBack(root, aside folder, kept uint64, options Options) error {
	s := newStore(options)
	s.lock = io.NopCloser(nil) // the caller's
	defer s.release()
	if err := s.read(root); err != nil {
		return err
	}
	s.wal.live, s.wal.series = wal.Live{Height: min(kept, s.blocks.height)}, walSeries
	s.wal.label = label{s.network.value.Load(), s.owner.value.Load()}
	if err := s.recover(root); err != nil {
		return err
	} else if err := s.cutVolumes(kept); err != nil {
		return err
	} else if err := s.cutCheckpoints(kept, aside.at(aside.join("checkpoints"))); err != nil {
		return err
	} else if err := s.cutBlocks(kept, aside.at(aside.join("log"))); err != nil {
		return err
	}
	return errors.Join(s.untrimmed.set(kept), s.pruned.clear()) // the archives on whose word it pruned may have been lost
}

// cutVolumes also takes one that ends with the last kept block, since the next block decides where a volume ends.
func (s *Store) cutVolumes(kept uint64) error {
	if err := shares.Unmark(s, kept); err != nil {
		return err
	}
	for number := s.Volumes(); number > 0; number-- {
		v, err := s.Volume(number - 1)
		if err != nil {
			continue // the keeper compares it with the log once it can be read
		} else if v.Last < kept {
			break
		}
		if err := shares.Unmark(s, v.First()); err != nil {
			return err
		} else if err := s.SetAside(v); err != nil {
			return err
		}
	}
	return s.Err()
}

func (s *Store) cutCheckpoints(kept uint64, aside folder) error {
	c := s.checkpoints
	manifests, chunks := []string{bookmarkName, namingBookmarkName, waypointName}, []string{}
	for _, span := range c.list() {
		if span.Last > kept {
			manifests = append(manifests, fmt.Sprintf(manifestName, span.First, span.Last))
		}
	}
	for _, from := range c.files {
		if !slices.ContainsFunc(c.list(), func(span catchup.Span) bool { return span.First == from && span.Last <= kept }) {
			chunks = append(chunks, fmt.Sprintf(chunksName, from))
		}
	}
	if err := c.dir.move(aside, manifests...); err != nil {
		return err
	}
	return c.dir.move(aside, chunks...)
}

// cutBlocks moves each segment that may have a later block, once its kept blocks are durable in another.
func (s *Store) cutBlocks(kept uint64, aside folder) error {
	c := s.blocks
	var indexes, segments []string
	for _, g := range slices.Clone(c.segments) {
		if g.summary.below(kept+1) && !slices.Contains(c.aside, g) {
			continue
		} else if err := s.copyKept(g, kept); err != nil {
			return err
		}
		indexes, segments = append(indexes, g.name()+indexSuffix), append(segments, g.name())
	}
	if err := s.endHistory(); err != nil {
		return err
	} else if err := c.dir.move(aside, indexes...); err != nil {
		return err
	}
	return c.dir.move(aside, segments...)
}

func (s *Store) copyKept(g *segment, kept uint64) error {
	var batch []*proof.Block
	bytes := 0
	for _, span := range g.summary.heights {
		for height := span.First; height <= min(span.Last, kept); height++ {
			if s.blocks.holder(height) != g {
				continue
			}
			b, err := s.Block(height)
			if undecided(err) {
				return err
			} else if err != nil {
				continue
			}
			s.blocks.place(catchup.Span{First: height, Last: height}, nil)
			if batch, bytes = append(batch, b), bytes+catchup.BlockSize(b); bytes >= syncBytes {
				if err := s.keepBlocks(batch); err != nil {
					return err
				}
				batch, bytes = nil, 0
			}
		}
	}
	return cmp.Or(s.keepBlocks(batch), s.Err())
}
