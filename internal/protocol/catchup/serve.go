package catchup

import (
	"errors"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// answerBytes ends a Blocks once its batches come to this much.
const answerBytes = 4 << 20

// Serves reports whether m is for Serve rather than for a Replica, and if so its request number, which
// a caller that has too much to do needs for a Refusal.
func Serves(m wire.Message) (request uint64, ok bool) {
	switch m := m.(type) {
	case *wire.GetBlocks:
		return m.Request, true
	case *wire.GetManifest:
		return m.Request, true
	case *wire.GetChunk:
		return m.Request, true
	case *wire.GetPage:
		return m.Request, true
	case *wire.GetProfile:
		return m.Request, true
	}
	return 0, false
}

// Serve answers a request from disk, or returns nil if Serves is false. It may wait for the disk, and is
// as safe for concurrent use as the disk is.
func Serve(disk Disk, m wire.Message) wire.Message {
	request, ok := Serves(m)
	if !ok {
		return nil
	}
	answer, err := read(disk, m)
	switch {
	case err == nil:
		return answer
	case errors.Is(err, ErrFuture):
		return &wire.Refusal{Request: request, Reason: wire.Lagging, Detail: ErrFuture.Error()}
	default:
		return &wire.Refusal{Request: request, Reason: wire.Gone, Detail: ErrGone.Error()}
	}
}

func read(disk Disk, m wire.Message) (wire.Message, error) {
	switch m := m.(type) {
	case *wire.GetBlocks:
		return readBlocks(disk, m)
	case *wire.GetManifest:
		manifest, err := disk.Manifest(m.Height)
		return &wire.Manifest{Request: m.Request, Manifest: manifest}, err
	case *wire.GetChunk:
		data, err := disk.Chunk(m.From, int(m.Index))
		return &wire.Chunk{Request: m.Request, Data: data}, err
	case *wire.GetPage:
		profiles, err := disk.Page(m.ID, min(int(m.Count), ledger.ProfilePage))
		return &wire.Page{Request: m.Request, ID: m.ID, Profiles: profiles}, err
	case *wire.GetProfile:
		data, err := disk.Profile(m.Account)
		return &wire.Profile{Request: m.Request, Data: data}, err
	}
	return nil, ErrGone
}

func readBlocks(disk Disk, m *wire.GetBlocks) (*wire.Blocks, error) {
	answer := &wire.Blocks{Request: m.Request, Height: disk.Height()}
	count, size := int(min(m.Count, wire.MaxBlocks)), 0
	for height := m.From; height <= answer.Height && len(answer.Blocks) < count && size < answerBytes; height++ {
		block, err := disk.Block(height)
		if err != nil && len(answer.Blocks) == 0 {
			return nil, err
		} else if err != nil {
			break
		}
		answer.Blocks, size = append(answer.Blocks, block), size+BlockSize(block)
	}
	return answer, nil
}

// BlockSize estimates the length of a block's encoding.
func BlockSize(b *proof.Block) int {
	size := 1024 + 256*len(b.Slots) + 76*len(b.Tips)
	for i := range b.Slots {
		if batch := b.Slots[i].Batch; batch != nil {
			size += batch.Size()
		}
	}
	return size
}
