package history

import (
	"encoding/binary"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// format names the encoding of events and balances.
const format = "history 6"

// chunkBytes is about how much is read to find one event.
const chunkBytes = 2 << 10

// Event is an entry that moved money from or to the processor, or began or ended a hold to which it is a party, or else is a control.
// Its Bytes are nil.
type Event = ledger.Logged

// IsEvent reports whether an entry is an event of money for a processor that has sent it, or is told of it.
func IsEvent(l *ledger.Logged, p ledger.ProcessorID) bool {
	if l.Overrules() { // the authority need be no party to the hold that it refuses
		return p == l.Hold.From.Processor || p == l.Hold.To.Processor
	}
	return l.Outcome.Succeeded() && (l.Kind.Moves() || l.Kind.Resolves())
}

// timeBytes begin each chunk: its events are of one block, and so have one time.
const timeBytes = 8

// chunksOf encodes the events of a block that follows a position.
func chunksOf(news *client.News, p ledger.ProcessorID, after uint64) []page {
	var chunks []page
	var data []byte
	var last uint64
	endChunk := func() {
		chunks = append(chunks, page{last, append([]byte(nil), data...)})
		data = data[:0]
	}
	eachEvent(news, p, after, func(l *ledger.Logged) {
		if len(data) == 0 {
			data = binary.BigEndian.AppendUint64(data, uint64(l.Time))
		}
		data, last = l.AppendCredit(data), l.Position
		if len(data) >= chunkBytes {
			endChunk()
		}
	})
	if len(data) > 0 {
		endChunk()
	}
	return chunks
}

// readChunk visits a chunk's events, and reports whether visit wants more. The value is reused.
func readChunk(chunk []byte, visit func(*Event) bool) bool {
	return readChunkInto(new(Event), chunk, visit)
}

func readChunkInto(e *Event, chunk []byte, visit func(*Event) bool) bool {
	if len(chunk) < timeBytes {
		return true
	}
	*e = Event{Time: int64(binary.BigEndian.Uint64(chunk))}
	for chunk = chunk[timeBytes:]; ; {
		n := e.ReadCredit(chunk)
		if n == 0 {
			return true
		}
		chunk, e.Bytes, e.Body = chunk[n:], nil, nil
		if !visit(e) {
			return false
		}
	}
}
