package history

import (
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// format names the encoding of events, postings and balances. Change it with any of them: a history in another
// format is deleted, and read from the log again.
const format = "history 4"

// chunkBytes is about how much is read to find one event.
const chunkBytes = 8 << 10

// Event is a posted entry that moved money from or to the processor.
type Event struct {
	ledger.Entry
	Position uint64
}

func (e *Event) changes(change func(account ledger.Account, amount int64)) {
	(&ledger.Logged{Entry: e.Entry, Outcome: ledger.Posted}).Changes(change)
}

// chunksOf encodes a block's events, as pages whose key is the position of their last event.
func chunksOf(news *client.News) []page {
	var chunks []page
	var data []byte
	var last uint64
	endChunk := func() {
		chunks = append(chunks, page{pageKey{position: last}, append([]byte(nil), data...)})
		data = data[:0]
	}
	news.Each(func(l *ledger.Logged) {
		if l.Outcome != ledger.Posted || !l.Kind.Moves() {
			return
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
	var e Event
	var l ledger.Logged
	for {
		n := l.ReadCredit(chunk)
		if n == 0 {
			return true
		}
		chunk, e = chunk[n:], Event{l.Entry, l.Position}
		if !visit(&e) {
			return false
		}
	}
}
