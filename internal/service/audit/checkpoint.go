package audit

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// A checkpoint's file has this line, each chunk after its length, the manifest, and the manifest's length. It is not trusted:
// the header after the checkpoint has the manifest's root.
const checkpointHeading = "tidewater checkpoint 1\n"

type checkpointFile struct {
	path string
	chain.Manifest
}

// openHeaded opens a file that must begin with a line, and returns the rest.
func openHeaded(path, heading, what string) (*os.File, *io.SectionReader, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, nil, err
	} else if !info.Mode().IsRegular() {
		return nil, nil, fmt.Errorf("%s is not a file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	start := make([]byte, len(heading))
	if _, err := io.ReadFull(file, start); err != nil || string(start) != heading {
		return nil, nil, errors.Join(fmt.Errorf("%s is not %s, or a later release wrote it", path, what), file.Close())
	}
	return file, io.NewSectionReader(file, int64(len(start)), info.Size()-int64(len(start))), nil
}

// readCheckpoint reads only the manifest. It returns nil for an empty path.
func readCheckpoint(path string) (*checkpointFile, error) {
	if path == "" {
		return nil, nil
	}
	file, body, err := openHeaded(path, checkpointHeading, "a checkpoint")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	c := &checkpointFile{path: path}
	var end [4]byte
	_, err = body.ReadAt(end[:], body.Size()-4)
	manifest := make([]byte, min(int64(binary.BigEndian.Uint32(end[:])), body.Size(), maxRecord))
	if err == nil {
		_, err = body.ReadAt(manifest, body.Size()-4-int64(len(manifest)))
	}
	if err == nil {
		err = canon.Decode(manifest, &c.Manifest)
	}
	if err == nil && len(c.Headers) == 0 {
		err = canon.ErrMalformed
	}
	return c, c.damaged(err)
}

func (c *checkpointFile) damaged(err error) error {
	if err != nil {
		return fmt.Errorf("the checkpoint %s is damaged or cut short: %w", c.path, err)
	}
	return nil
}

func (c *checkpointFile) addChunks(r *chain.Restoration) error {
	file, body, err := openHeaded(c.path, checkpointHeading, "a checkpoint")
	if err != nil {
		return err
	}
	defer file.Close()
	records := bufio.NewReader(body)
	for i := range c.Chunks {
		data, err := readRecord(records)
		if err == nil {
			err = r.AddChunk(i, data)
		}
		if err != nil {
			return c.damaged(err)
		}
	}
	return nil
}

// checkpointDraft is a checkpoint's file until it is whole.
type checkpointDraft struct {
	*output
	folder *flock.Flock
	period time.Time
	saved  bool // the saved progress names it, so it stays for the next run
}

// savedDraft is what the saved progress says of one.
type savedDraft struct {
	Name    string
	Written extent
	Period  time.Time
}

func (d *checkpointDraft) save() (*savedDraft, error) {
	if d == nil {
		return nil, nil
	}
	d.saved = true
	return &savedDraft{filepath.Base(d.file.Name()), d.written, d.period}, errors.Join(d.sync(), durable.SyncDir(filepath.Dir(d.file.Name())))
}

// resume returns nil if the draft has gone, as when the last run finished it after its last save.
func (s *savedDraft) resume(folder string) (*checkpointDraft, error) {
	if s == nil || folder == "" {
		return nil, nil
	}
	path := filepath.Join(folder, s.Name)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	o, err := openOutput(path, s.Written)
	if err != nil {
		return nil, fmt.Errorf("%w; delete it to go on without that checkpoint", err)
	}
	return &checkpointDraft{o, share(folder), s.Period, true}, nil
}

// A draft is written under a shared lock on its folder. Where there are no locks, none is ever swept.
func lockOn(folder string) *flock.Flock { return flock.New(folder, flock.SetFlag(os.O_RDONLY)) }

func share(folder string) *flock.Flock {
	lock := lockOn(folder)
	_ = lock.RLock()
	return lock
}

// sweepDrafts deletes what killed runs have left, unless a draft is being written. A later one makes up for a failure.
func sweepDrafts(folder, pattern string) {
	lock := lockOn(folder)
	defer lock.Close()
	if alone, _ := lock.TryLock(); alone {
		left, _ := fs.Glob(os.DirFS(folder), pattern)
		for _, name := range left {
			_ = os.Remove(filepath.Join(folder, name))
		}
	}
}

// newCheckpointDraft names the draft after the audit's folder, if it has one, since no other audit may sweep what that will continue.
func newCheckpointDraft(folder, state string) (*checkpointDraft, error) {
	if err := durable.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	pattern := "unsaved-*" + draftSuffix
	if state != "" {
		path, err := filepath.Abs(state)
		if err != nil {
			return nil, err
		}
		pattern = fmt.Sprintf("%08x-*%s", crc32.Checksum([]byte(path), crcTable), draftSuffix)
	}
	sweepDrafts(folder, pattern)
	lock := share(folder)
	file, err := os.CreateTemp(folder, pattern)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	d := &checkpointDraft{output: &output{file: file, limit: fileBuffer}, folder: lock}
	d.write([]byte(checkpointHeading))
	return d, nil
}

// finish names the file by its position and height, so that names sort in the log's order.
func (d *checkpointDraft) finish(m *chain.Manifest) (path string, err error) {
	manifest := canon.Encode(m)
	d.write(binary.BigEndian.AppendUint32(manifest, uint32(len(manifest))))
	path = filepath.Join(filepath.Dir(d.file.Name()), fmt.Sprintf("%015d-%011d%s", m.Position, m.Height, checkpointSuffix))
	if err := d.sync(); err != nil {
		return "", errors.Join(err, d.discard())
	}
	return path, errors.Join(d.close(), durable.Rename(d.file.Name(), path), d.folder.Close())
}

const checkpointSuffix = ".checkpoint"

func (d *checkpointDraft) discard() error {
	if d == nil {
		return nil
	} else if d.saved {
		return errors.Join(d.file.Close(), d.folder.Close())
	}
	return errors.Join(d.file.Close(), os.Remove(d.file.Name()), d.folder.Close())
}

// keepCheckpoint saves the first checkpoint that the audit sees begin in each period of the log's time.
func (a *auditor) keepCheckpoint(done *chain.Committed) (err error) {
	period := time.Unix(0, done.Block.Header.Time).Truncate(a.CheckpointEvery)
	if a.Checkpoints != "" && len(done.Chunks) > 0 && done.Chunks[0].Index == 0 && period.After(a.keptPeriod) {
		if a.draft, err = newCheckpointDraft(a.Checkpoints, a.State); err != nil {
			return err
		}
		a.draft.period = period
	}
	if a.draft == nil {
		return nil
	}
	for _, chunk := range done.Chunks {
		a.draft.writeRecord(chunk.Data)
	}
	if done.Manifest == nil {
		return a.draft.flush()
	}
	_, err = a.draft.finish(done.Manifest)
	a.draft, a.keptPeriod = nil, a.draft.period
	return err
}
