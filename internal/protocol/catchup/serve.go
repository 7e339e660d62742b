package catchup

import (
	"errors"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// answerBytes ends a Blocks or an Updates once its contents come to this much.
	answerBytes = 4 << 20
	// readBytes ends an Updates once the blocks that it was cut from come to this much.
	readBytes = 16 << 20
)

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
	case *wire.GetPackedChunk:
		return m.Request, true
	case *wire.GetPage:
		return m.Request, true
	case *wire.GetUpdates:
		return m.Request, true
	case *wire.GetHashes:
		return m.Request, true
	case *wire.GetTips:
		return m.Request, true
	}
	return 0, false
}

// Serve answers a request from disk, or returns nil if Serves is false. It may wait for the disk, and is
// as safe for concurrent use as the disk is.
func Serve(disk Disk, from wire.Peer, m wire.Message) wire.Message {
	request, ok := Serves(m)
	if !ok {
		return nil
	}
	var answer wire.Message
	err := authorize(disk, from, m)
	if err == nil {
		answer, err = read(disk, from, m)
	}
	if err != nil {
		return Refuse(request, err)
	}
	return answer
}

// Refuse says Gone only if the thing is known to be absent, since askers give up on what every validator calls so.
func Refuse(request uint64, err error) *wire.Refusal {
	switch {
	case errors.Is(err, errForbidden):
		return &wire.Refusal{Request: request, Reason: wire.Forbidden, Detail: errForbidden.Error()}
	case errors.Is(err, ErrFuture):
		return &wire.Refusal{Request: request, Reason: wire.Lagging, Detail: ErrFuture.Error()}
	case errors.Is(err, ErrGone):
		return &wire.Refusal{Request: request, Reason: wire.Gone, Detail: ErrGone.Error()}
	default:
		return &wire.Refusal{Request: request, Reason: wire.Busy, Detail: ErrUnread.Error()}
	}
}

var errForbidden = errors.New("a processor may read only its own accounts")

// authorize lets validators and auditors copy the log and the state, and a processor only its own part.
func authorize(disk Disk, from wire.Peer, m wire.Message) error {
	if from.Role != wire.Processor {
		return nil
	}
	processor, own := ledger.ProcessorID(from.ID), false
	switch m := m.(type) {
	case *wire.GetManifest:
		own = true // it gets only its part, if the protocol can prove that
	case *wire.GetHashes:
		own = true // it gets every header anyway
	case *wire.GetTips:
		own = processor == ledger.Authority
	case *wire.GetUpdates:
		own = m.Processor == processor
	case *wire.GetPage:
		own = int(m.ID.Book) == processor.Book()
	case *wire.GetChunk:
		manifest, err := manifestFrom(disk, m.From)
		if err != nil {
			return err
		}
		own = int(m.Index) < len(manifest.Chunks) && int(manifest.Chunks[m.Index].Book) == processor.Book()
	}
	if !own {
		return errForbidden
	}
	return nil
}

// manifestFrom returns the manifest of the complete checkpoint whose scan began at a height.
func manifestFrom(disk Disk, from uint64) (*chain.Manifest, error) {
	for _, span := range disk.Checkpoints() {
		if span.First == from {
			return disk.Manifest(span.Last)
		}
	}
	return nil, ErrGone
}

func read(disk Disk, from wire.Peer, m wire.Message) (wire.Message, error) {
	switch m := m.(type) {
	case *wire.GetBlocks:
		return readBlocks(disk, m)
	case *wire.GetManifest:
		manifest, err := disk.Manifest(m.Height)
		if err == nil && manifest.Parted && from.Role == wire.Processor {
			return &wire.Part{Request: m.Request, Part: manifest.Part(ledger.ProcessorID(from.ID))}, nil
		}
		return &wire.Manifest{Request: m.Request, Manifest: manifest}, err
	case *wire.GetChunk:
		data, err := disk.Chunk(m.From, int(m.Index))
		return &wire.Chunk{Request: m.Request, Data: data}, err
	case *wire.GetPackedChunk:
		data, err := disk.PackedChunk(m.From, int(m.Index))
		return &wire.Chunk{Request: m.Request, Data: data}, err
	case *wire.GetPage:
		profiles, err := disk.Page(m.ID, min(int(m.Count), ledger.ProfilePage))
		return &wire.Page{Request: m.Request, ID: m.ID, Profiles: profiles}, err
	case *wire.GetUpdates:
		return readUpdates(disk, m)
	case *wire.GetTips:
		block, err := disk.Block(m.Height)
		if err != nil {
			return nil, err
		}
		return &wire.Tips{Request: m.Request, Tips: block.Tips}, nil
	case *wire.GetHashes:
		hashes, err := disk.Hashes(m.Nodes)
		return &wire.Hashes{Request: m.Request, Hashes: hashes}, err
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

func readUpdates(disk Disk, m *wire.GetUpdates) (*wire.Updates, error) {
	answer := &wire.Updates{Request: m.Request}
	read, size := 0, 0
	for i := range uint64(min(m.Count, wire.MaxBlocks)) {
		// The first update only gives the asker a tip to check the second against, so it is no use alone.
		needed := i < 2
		if !needed && (read >= readBytes || size >= answerBytes) {
			break
		}
		block, err := disk.Block(m.From + i)
		if err != nil && needed {
			return nil, err
		} else if err != nil {
			break
		}
		var update *proof.Update
		if i == 0 && m.From > 1 { // no tip comes before the first block
			update = tipOf(block, m.Processor)
		} else {
			update = UpdateFor(proof.NewProver(block), m.Processor, true)
		}
		answer.Updates = append(answer.Updates, update)
		read, size = read+BlockSize(block), size+update.Size()
	}
	return answer, nil
}

// tipOf returns an update without its news. Two whole ones may not fit in an answer.
func tipOf(block *proof.Block, processor ledger.ProcessorID) *proof.Update {
	tip := UpdateFor(proof.NewProver(block), processor, false)
	tip.Slots = nil
	return tip
}

// UpdateFor returns the update to send to a processor. From protocol 4 on, one that had not joined gets the blank tip, and nobody else's.
func UpdateFor(block *proof.Prover, processor ledger.ProcessorID, credits bool) *proof.Update {
	if b := block.Block; b.Header.Version >= ledger.Protocol4 {
		processor = ledger.BookOwner(min(processor.Book(), len(b.Tips)-1))
	}
	return block.Update(processor, credits)
}

// BlockSize estimates the length of a block's encoding.
func BlockSize(b *proof.Block) int {
	size := 1024 + 256*len(b.Slots) + 76*len(b.Tips) + ledger.HoldSize*len(b.Lapses)
	for i := range b.Slots {
		if batch := b.Slots[i].Batch; batch != nil {
			size += batch.Size()
		}
	}
	return size
}
