package client

import "github.com/tidewater-ledger/tidewater/ledger"

// plainMemory is about the most that a pending entry takes besides its texts. A third of it is needed only as its block is taken in.
const plainMemory = 256

// memoryForTexts counts each text in a bundle and in a block. A memo is also kept unencrypted, with all the entries of its submission.
func memoryForTexts(entries []ledger.Entry) (bytes int64) {
	const copies, keptEntry = 2, 120
	var kept int64
	for i := range entries {
		e := &entries[i]
		if bytes += int64(copies * (len(e.Reference) + len(e.Body) + len(e.Memo))); hasText(e) {
			bytes, kept = bytes+int64(len(e.Memo)), int64(len(entries))
		}
	}
	return bytes + keptEntry*kept
}

// MemoryFor returns about the most memory that a client needs for entries, until they are answered.
func MemoryFor(entries []ledger.Entry) int64 {
	return plainMemory*int64(len(entries)) + memoryForTexts(entries)
}

// Memory returns MemoryFor of all that is pending. It is for a caller that bounds its memory.
func (c *Client) Memory() int64 {
	c.inbox.mu.Lock()
	defer c.inbox.mu.Unlock()
	return plainMemory*int64(c.inbox.pending) + c.inbox.memory.Load()
}

// Memory is Client.Memory for the backlog's own submissions.
func (b *Backlog) Memory() int64 { return plainMemory*b.entries.Load() + b.memory.Load() }
