package sim

import "github.com/tidewater-ledger/tidewater/internal/wire"

// serve answers the requests that a node serves from its disk, and reports whether message was one.
func (m *machine) serve(from *host, message wire.Message) bool {
	switch request := message.(type) {
	case *wire.GetBlocks:
		m.emit(wire.Envelope{To: from.peer, Message: m.blocks(request)})
	default:
		return false
	}
	return true
}

func (m *machine) blocks(request *wire.GetBlocks) wire.Message {
	answer := &wire.Blocks{Request: request.Request, Height: m.state.Height()}
	if request.From <= answer.Height && m.disk.blocks[request.From] == nil {
		return &wire.Refusal{Request: request.Request, Reason: wire.Gone}
	}
	for i := range uint64(min(request.Count, wire.MaxBlocks)) {
		block := m.disk.blocks[request.From+i]
		if block == nil {
			break
		}
		answer.Blocks = append(answer.Blocks, block)
	}
	return answer
}
