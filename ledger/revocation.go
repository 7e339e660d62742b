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

// A thief with a processor's key can fill its Book.Revoked. Nobody can tell the thief's revocations from the owner's, so none is
// dropped. Instead there is more room once the operators have replaced the key, which the thief cannot bring about.
const (
	// FirstRevocations is the room that the list has at first.
	FirstRevocations = 1 << 14
	// FreshRevocations is the room that it has after the zero User, which marks where the operators have replaced the key.
	FreshRevocations = 1 << 10
	// MaxRevocations bounds it, with those marks.
	MaxRevocations = 1 << 16
)

// Users is a list of them.
type Users []User

// Room returns how many more a Book.Revoked takes.
func (list Users) Room() int {
	room, last := max(FirstRevocations-len(list), 0), list[max(len(list)-FreshRevocations, 0):]
	for since := 0; since < len(last) && FreshRevocations-since > room; since++ {
		if last[len(last)-1-since] == (User{}) {
			return FreshRevocations - since
		}
	}
	return room
}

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
	if s.draft.Roster.Protocol < Protocol6 || s.cannotRevoke {
		return
	}
	user, revokes := s.whole(attest).Revokes()
	if s.cannotRevoke = revokes && book.Revoked.Room() == 0; !revokes || s.cannotRevoke {
		return
	}
	if !*owned {
		book.Revoked, *owned = slices.Clone(book.Revoked), true
	}
	book.Revoked, book.Revocations = append(book.Revoked, user), book.Revocations.With(user)
}

// makeRoomToRevoke is for a key that the operators have replaced. It changes no list that has room, and so none before protocol 6.
func (b *Book) makeRoomToRevoke() {
	if b.Revoked.Room() < FreshRevocations && len(b.Revoked)+1+FreshRevocations <= MaxRevocations {
		b.Revoked, b.Revocations = append(slices.Clip(b.Revoked), User{}), b.Revocations.With(User{}) // the sealed book shares the array
	}
}
