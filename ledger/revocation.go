package ledger

import (
	"encoding/hex"
	"errors"
	"strings"
)

// User names someone who submits through a processor's writers, such as the holder of a gateway's token. Zero is nobody.
type User [6]byte

// revocationPrefix comes before the user in a revocation's reference.
const revocationPrefix = "revokes "

// Revocation returns the entry that tells a processor's writers to bundle nothing more of a user. To the log it is an attest like any
// other, but no caller of a gateway can give one a reference. The key means nothing, and should be one that nobody can foresee.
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
