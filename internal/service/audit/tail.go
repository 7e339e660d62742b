package audit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A raw log can reach beyond the saved progress, after a kill or if the state is from a backup. That tail may be the only copy of its
// blocks. So a resumed audit leaves it where it is, and passes over each block as a source serves it again. One that is not whole
// is written over in its place, which it fills exactly, so that the blocks behind it stay.

// keepTail is called before begin.
func (e *exports) keepTail() {
	if e.raw != nil && !e.raw.pipe && !e.seals.pipe && e.raw.keep > 0 {
		e.raw.tail, e.seals.tail = e.raw.found, e.seals.found
	}
}

// passTail reports whether the block that has just been executed falls in the tail. The raw log then has it, and it counts as written.
func (a *auditor) passTail(b *proof.Block) (passed bool, err error) {
	e := a.exports
	if e.raw == nil || e.raw.written.Length >= e.raw.tail && e.seals.written.Length >= e.seals.tail {
		return false, nil
	}
	raw, seal := e.raw.nextInTail(), e.seals.nextInTail()
	held, err := decodeBlock(raw, seal)
	switch {
	case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, canon.ErrMalformed):
		return false, err
	case err != nil || held.Check() != nil || verifyVotes(a.Scheme, chain.RosterOf(a.state.Roster(), &held.Header), held) != nil:
		raw.data, seal.data = canon.Encode(canon.Func(b.CodeCanonical)), canon.Encode(canon.Func(b.CodeVotes))
		if err := errors.Join(e.raw.mendTail(raw.data), e.seals.mendTail(seal.data)); err != nil {
			return false, err
		}
	case held.Header != b.Header:
		return false, fmt.Errorf("%s has another block %d than the log, as after a restart order; keep it, and start afresh with other files", e.raw.file.Name(), b.Header.Height)
	}
	e.raw.mute, e.seals.mute = true, true
	e.raw.writeRecord(raw.data)
	e.seals.writeRecord(seal.data)
	return true, nil
}

func (o *output) nextInTail() (r record) {
	file, err := os.Open(o.file.Name())
	if err != nil {
		return record{err: err}
	}
	defer file.Close()
	r.data, r.err = readRecord(io.NewSectionReader(file, o.written.Length, max(0, o.tail-o.written.Length)))
	return r
}

// mendTail writes the next record where it belongs. The output's own handle can only append.
func (o *output) mendTail(data []byte) error {
	file, err := os.OpenFile(o.file.Name(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...), o.written.Length)
	return errors.Join(err, file.Close())
}
