package audit

import (
	"bytes"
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
		canonical := canon.Encode(canon.Func(b.CodeCanonical))
		if !bytes.Equal(raw.data, canonical) {
			if err := e.raw.checkOnlyDamaged(b, len(canonical), raw, seal); err != nil {
				return false, err
			}
		}
		raw.data, seal.data = canonical, canon.Encode(canon.Func(b.CodeVotes))
		if err := errors.Join(e.raw.mendTail(raw.data), e.seals.mendTail(seal.data)); err != nil {
			return false, err
		}
	case held.Header != b.Header:
		return false, e.raw.errOtherBlock(b)
	}
	e.raw.mute, e.seals.mute = true, true
	e.raw.writeRecord(raw.data)
	e.seals.writeRecord(seal.data)
	return true, nil
}

func (o *output) errOtherBlock(b *proof.Block) error {
	return fmt.Errorf("%s has another block than the log's %d, as after a restart order; keep it, and start afresh with other files", o.file.Name(), b.Header.Height)
}

// checkOnlyDamaged makes sure that a block's record, of some length, would be written over no whole block of another log. Such a one may
// have lost its seal, or lie behind damage, where the two logs' records no longer begin at the same places.
func (o *output) checkOnlyDamaged(b *proof.Block, length int, raw, seal record) error {
	var held, votes proof.Block
	height, whole := decodeCanonical(raw.data, &held)
	decodeVotes(seal.data, &votes)
	if whole && height != 0 && held.Check() == nil && held.Header != b.Header && votes.Seal.Digest != b.Header.Hash() {
		return o.errOtherBlock(b)
	}
	file, err := os.Open(o.file.Name())
	if err != nil {
		return err
	}
	defer file.Close()
	behind := records{decode: decodeCanonical, file: file, size: o.tail}
	next, end := behind.search(o.written.Length+1), o.written.Length+lengthBytes+int64(length)
	if height, _ = behind.head(behind.bytes(next, headBytes)); next < o.tail && (next < end || next > end && height <= b.Header.Height+1) {
		return o.errOtherBlock(b)
	}
	return nil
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
