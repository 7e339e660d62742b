package client

import (
	"encoding/binary"
	"slices"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A memo is logged as memoMark, its sender's public memo key, and the encrypted text. See docs/reference/formats.md.

const (
	memoMark = "\xf7TM\x01" // no text in UTF-8 begins so
	memoHead = len(memoMark) + len(keys.MemoPublic{})
	// MemoOverhead is how many bytes encryption adds to a memo. They count towards ledger.MaxMemo, which also bounds a chain's memos together.
	MemoOverhead = memoHead + keys.MemoOverhead
	// MaxMemoText is the longest memo that can be encrypted.
	MaxMemoText = ledger.MaxMemo - MemoOverhead
	// A memo names the key that it is from, and each new one costs a key agreement. So a sender is allowed so many that the log does not
	// have for it, and one more each second. A sound one needs one for each of its long-term keys.
	strangeKeys = 256
)

// hasText reports whether an entry has a memo that is logged encrypted.
func hasText(e *ledger.Entry) bool { return e.Memo != "" && !e.RawMemo }

// memoContext ties a memo to one entry, so that it cannot be read in any other.
func (c *Keyring) memoContext(sender ledger.ProcessorID, key ledger.Key) canon.Hash {
	return canon.Sum("entry-memo", c.Roster().Network[:], binary.BigEndian.AppendUint16(nil, uint16(sender)), key[:])
}

// encrypt returns the memo to log for an entry's text, under a protocol.
func (c *Keyring) encrypt(e *ledger.Entry, own *keys.MemoPrivate, to keys.MemoPublic, protocol ledger.Protocol) (ledger.Memo, error) {
	var encrypted []byte
	var err error
	if context, text := c.memoContext(c.options.Processor, e.Key), []byte(e.Memo); protocol >= ledger.Protocol5 {
		encrypted, err = own.EncryptTagged(to, context, text, text)
	} else { // a retry must have the bytes that an older release gave it
		encrypted, err = own.EncryptAlike(to, context, text)
	}
	public := own.Public()
	return memoMark + ledger.Memo(public[:]) + ledger.Memo(encrypted), err
}

// recognises reports whether a marked memo that cannot be read was made of an entry's text.
func (c *Keyring) recognises(memo ledger.Memo, e *ledger.Entry) bool {
	return slices.ContainsFunc(c.Taggers(), func(t keys.Tagger) bool {
		return t.Recognises([]byte(memo[memoHead:]), c.memoContext(c.options.Processor, e.Key), []byte(e.Memo))
	})
}

func isMarked(memo ledger.Memo) bool {
	return len(memo) > MemoOverhead && memo[:len(memoMark)] == memoMark
}

// OpenMemo decrypts the memo of an entry as it was logged, such as one from EntryAt. It sets RawMemo instead if the memo was logged
// raw, or the client has no key for it. Unless the entry is from the feed, call AwaitMemoKeys first.
func (c *Keyring) OpenMemo(l *ledger.Logged) {
	if l.RawMemo = l.Memo != ""; !isMarked(l.Memo) {
		return
	}
	others := []keys.MemoPublic{keys.MemoPublic([]byte(l.Memo[len(memoMark):memoHead]))}
	if l.Processor == c.options.Processor {
		others = append(c.readersOf(l), others...)
	}
	own, _ := c.OwnMemoKeys() // without them it stays raw
	allowed := false
	for _, key := range own {
		if !allowed && !key.Knows(others[0]) {
			if allowed = c.mayAgree(l, others[0]); !allowed {
				return
			}
		}
		for _, other := range others {
			if text, err := key.Decrypt(other, c.memoContext(l.Processor, l.Key), []byte(l.Memo[memoHead:])); err == nil {
				l.Memo, l.RawMemo = ledger.Memo(text), false
				return
			}
		}
	}
}

// mayAgree reports whether a memo is worth a key agreement with the key that it names.
func (c *Keyring) mayAgree(l *ledger.Logged, named keys.MemoPublic) bool {
	if l.Processor == c.options.Processor || slices.Contains(c.MemoKeysAt(l.Processor, l.Position), named) {
		return true
	}
	allowance, found := c.strangers.Load(l.Processor)
	if !found {
		allowance, _ = c.strangers.LoadOrStore(l.Processor, rate.NewLimiter(1, strangeKeys))
	}
	return allowance.(*rate.Limiter).Allow()
}

// readersOf returns the keys for which one of the processor's own memos may have been encrypted.
func (c *Keyring) readersOf(l *ledger.Logged) []keys.MemoPublic {
	switch {
	case !l.Kind.Resolves():
		return c.MemoKeysAt(l.To.Processor, l.Position)
	case l.Hold.Position != 0:
		return c.MemoKeysAt(l.Hold.From.Processor, l.Position)
	}
	all := c.MemoKeysAt(ledger.Authority, l.Position) // an answer that failed does not say whose hold it was for
	for p := range c.Roster().Processors {
		all = append(all, c.MemoKeysAt(ledger.ProcessorID(p), l.Position)...)
	}
	return all
}
