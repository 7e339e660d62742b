package client

const (
	// arrearsBytes bounds the news that is kept while the feed waits for validators. Later news is read again.
	arrearsBytes = 32 << 20
	// stretchBytes bounds what is read again at once, but for its last block.
	stretchBytes = 4 << 20
	// newsBytes is about what the news of an empty block takes.
	newsBytes = 4 << 10
)

// stretch is the news of consecutive blocks.
type stretch struct {
	news    []News // nil if it must be read again
	after   uint64 // the height before it
	through Cursor
	start   *Cursor // of its first News
	bytes   int
}

// arrears is what the feed is owed, in order.
type arrears struct {
	stretches []stretch
	room      int // in bytes
}

// add keeps news if it fits. Once some has not, none does until the feed has come to that, so that it is read again in long stretches.
func (a *arrears) add(n News) {
	s := stretch{after: n.Cursor.Height - 1, through: n.Cursor, start: n.Start, bytes: newsBytes + n.Update.Size()}
	var last *stretch
	if len(a.stretches) > 0 {
		last = &a.stretches[len(a.stretches)-1]
	}
	switch {
	case last == nil || last.news != nil && s.bytes <= a.room:
		s.news, a.room = []News{n}, a.room-s.bytes
	case last.news == nil && last.bytes < stretchBytes && last.through.Header == n.Update.Header.Previous:
		last.through, last.bytes = s.through, last.bytes+s.bytes
		return
	}
	a.stretches = append(a.stretches, s)
}

func (a *arrears) take() (first stretch) {
	first, a.stretches[0] = a.stretches[0], stretch{}
	if a.stretches = a.stretches[1:]; first.news != nil {
		a.room += first.bytes
	}
	return first
}

func (a *arrears) clear() {
	for len(a.stretches) > 0 {
		a.take()
	}
}
