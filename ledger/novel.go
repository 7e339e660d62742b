package ledger

import (
	"bytes"
	"strings"
)

// MemoMark begins a memo that a client has encrypted. No text in UTF-8 begins so.
const MemoMark = "\xf7TM\x01"

// Novel reports whether the bundle has an entry that the first programs of protocol 3 cannot decode. That protocol rejects
// most such entries, but logs them. It also counts one with an encrypted memo, whose retry those programs would call a conflict.
func (b *Bundle) Novel() bool {
	for data := b.Payload; len(data) > 0; {
		kind, length, _ := measure(data)
		if length == 0 {
			return false
		}
		if kind == Accept || kind == Rotate || kind > Claim || bytes.Contains(data[:length], []byte(MemoMark)) {
			var e Entry
			if e.Read(b.ID.Processor, data); kind > Claim || e.Partial() || len(e.Body) > rotationSize || strings.HasPrefix(string(e.Memo), MemoMark) {
				return true
			}
		}
		data = data[length:]
	}
	return false
}
