package ledger

// Novel reports whether the bundle has an entry that the first programs of protocol 3 cannot decode. That protocol rejects
// most such entries, but logs them.
func (b *Bundle) Novel() bool {
	for data := b.Payload; len(data) > 0; {
		kind, length, _ := measure(data)
		if length == 0 {
			return false
		}
		if kind == Accept || kind == Rotate || kind > Claim {
			var e Entry
			if e.Read(b.ID.Processor, data); kind > Claim || e.Partial() || len(e.Body) > rotationSize {
				return true
			}
		}
		data = data[length:]
	}
	return false
}
