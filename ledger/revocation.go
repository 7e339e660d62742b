package ledger

import (
	"encoding/hex"
	"errors"
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/canon"
)

// User names someone who submits through a processor's writers, such as the holder of a gateway's token. Zero is nobody.
type User [6]byte

// revocationPrefix comes before the user in a revocation's reference.
const revocationPrefix = "revokes "

// Revocation returns the entry that tells a processor's writers to bundle nothing more of a user. It is an attest with
// a reference, and no caller of a gateway can make one. The key means nothing, and should be one that nobody can foresee.
func Revocation(p ProcessorID, key Key, of User) Entry {
	return Entry{Kind: Attest, Key: key, From: Account{Processor: p}, Reference: revocationPrefix + of.String()}
}

// Revokes returns the user whom the entry revokes, whatever its outcome.
func (e *Entry) Revokes() (_ User, revokes bool) {
	if e.Kind != Attest {
		return User{}, false
	}
	id, marked := strings.CutPrefix(e.Reference, revocationPrefix)
	user, err := ParseUser(id)
	return user, marked && err == nil
}

func (u User) String() string { return hex.EncodeToString(u[:]) }

// ParseUser reads what String returns.
func ParseUser(text string) (User, error) {
	bytes, err := hex.DecodeString(text)
	if err != nil || len(bytes) != len(User{}) || User(bytes) == (User{}) {
		return User{}, errors.New("it is not 12 hexadecimal digits, or they are all zero")
	}
	return User(bytes), nil
}

// MaxRevocations bounds one processor's Book.Revoked.
const MaxRevocations = 1 << 14

// Users is a list of them.
type Users []User

// Code implements canon.Value.
func (list *Users) Code(c *canon.Codec) {
	canon.List(c, (*[]User)(list), MaxRevocations, func(c *canon.Codec, u *User) { c.Fixed(u[:]) })
}

// RevocationDigest sums up a processor's Book.Revoked. It is zero if that is empty.
type RevocationDigest struct {
	Count uint32
	Hash  canon.Hash
}

// Code implements canon.Value.
func (d *RevocationDigest) Code(c *canon.Codec) {
	canon.U32(c, &d.Count)
	d.Hash.Code(c)
}

// With returns the digest after more revocations.
func (d RevocationDigest) With(users ...User) RevocationDigest {
	for _, u := range users {
		d = RevocationDigest{d.Count + 1, canon.Sum("revocations", d.Hash[:], u[:])}
	}
	return d
}

// noteRevocation lists the user whom an attest revokes, from protocol 6 on and while there is room. The tip then tells of it, so a
// client that skips this block still finds out.
func (s *State) noteRevocation(p ProcessorID, attest *row) {
	book, owned := s.draft.Of(p), &s.owned[p.Book()].revoked
	if s.draft.Roster.Protocol < Protocol6 || len(book.Revoked) == MaxRevocations {
		return
	}
	if user, revokes := s.whole(attest).Revokes(); revokes {
		if !*owned {
			book.Revoked, *owned = slices.Clone(book.Revoked), true
		}
		book.Revoked, book.Revocations = append(book.Revoked, user), book.Revocations.With(user)
	}
}
