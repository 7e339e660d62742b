package ledger_test

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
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
	for range ledger.MaxRevocations / some {
		b.want(b.other, slices.Repeat([]ledger.Entry{ledger.Revocation(1, ledger.Key{}, first)}, some), slices.Repeat([]ledger.Outcome{ledger.Posted}, some)...)
	}
	if book := b.Sealed.Of(1); len(book.Revoked) != ledger.MaxRevocations || book.Revocations != (ledger.RevocationDigest{}).With(book.Revoked...) {
		t.Errorf("a full list has %d users, and the digest %v", len(book.Revoked), book.Revocations)
	}
}
