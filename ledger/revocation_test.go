package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestRevocationsAreListedFromProtocol6AndUpToTheLimit(t *testing.T) {
	first, second := ledger.User{1}, ledger.User{2}
	b := bankOf(t, testnet.Shape{Protocol: ledger.Protocol5})
	b.want(b.other, []ledger.Entry{ledger.Revocation(1, ledger.Key{}, first)}, ledger.Posted)
	if book := b.Sealed.Of(1); len(book.Revoked) > 0 || book.Revocations.Count > 0 {
		t.Errorf("protocol 5 lists %v", book.Revoked)
	}

	b = bankOf(t, testnet.Shape{})
	noAccount, plain := ledger.Revocation(1, ledger.Key{}, second), ledger.Revocation(1, ledger.Key{}, second)
	noAccount.From.Index, plain.Reference = 1<<30, second.String()
	b.want(b.other, []ledger.Entry{ledger.Revocation(1, ledger.Key{}, first), plain, noAccount}, ledger.Posted, ledger.Posted, ledger.UnknownAccount)
	var book ledger.Book
	if err := canon.Decode(canon.Encode(b.Sealed.Of(1)), &book); err != nil || !slices.Equal(book.Revoked, ledger.Users{first, second}) ||
		book.Revocations != (ledger.RevocationDigest{}).With(first, second) || b.Sealed.Of(0).Revocations.Count > 0 {
		t.Fatalf("the book has %v and %v, with the error %v", book.Revoked, book.Revocations, err)
	}

	const some = 512
	for range ledger.FirstRevocations / some {
		b.want(b.other, slices.Repeat([]ledger.Entry{ledger.Revocation(1, ledger.Key{}, first)}, some), slices.Repeat([]ledger.Outcome{ledger.Posted}, some)...)
	}
	if book := b.Sealed.Of(1); len(book.Revoked) != ledger.FirstRevocations || book.Revocations != (ledger.RevocationDigest{}).With(book.Revoked...) {
		t.Errorf("a full list has %d users, and the digest %v", len(book.Revoked), book.Revocations)
	}
}

// The model counts its room down, and only the operators add to it. It runs until the list can grow no more.
func TestRevocationsAgainstAModel(t *testing.T) {
	b, r := newBank(t), rand.New(rand.NewPCG(6, 0))
	var listed ledger.Users
	var digest ledger.RevocationDigest
	list := func(u ledger.User) { listed, digest = append(listed, u), digest.With(u) }
	key, w, room, serial := b.Processors[1], b.other, ledger.FirstRevocations, 0
	for refusals := 0; refusals < 3; {
		entries := make([]ledger.Entry, 1+r.IntN(1000))
		for i := range entries {
			serial++
			user := ledger.User{1, byte(serial >> 16), byte(serial >> 8), byte(serial)}
			if entries[i] = ledger.Revocation(1, ledger.Key{}, user); room > 0 {
				list(user)
				room--
			}
		}
		b.want(w, entries, slices.Repeat([]ledger.Outcome{ledger.Posted}, len(entries))...)
		switch next := keys.Generate(); r.IntN(4) {
		case 0:
			b.want(w, []ledger.Entry{testnet.Rotation(b.Roster.Network, 1, ledger.Key{}, key, next)}, ledger.Posted)
			key = next
		case 1:
			b.log("the amendment", b.rekey(1, next.Public()), ledger.Posted)
			if key = next; len(listed) >= ledger.MaxRevocations-ledger.FreshRevocations {
				refusals++
			} else if room < ledger.FreshRevocations {
				list(ledger.User{})
				room = ledger.FreshRevocations
			}
			b.endEpoch()
		}
		w = b.WriterWith(1, b.Sealed.Of(1).Generation+1, key)
		b.expect("a swap", w.Swap, ledger.NotSkipped)
		var book ledger.Book
		if err := canon.Decode(canon.Encode(b.Sealed.Of(1)), &book); err != nil || !slices.Equal(book.Revoked, listed) || book.Revocations != digest || book.Revoked.Room() != room {
			t.Fatalf("the book lists %d with room for %d, and the model %d with room for %d; %v", len(book.Revoked), book.Revoked.Room(), len(listed), room, err)
		}
	}
}
