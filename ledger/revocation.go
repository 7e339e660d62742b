package ledger

import (
	"encoding/hex"
	"errors"
	"time"
)

// User names someone who submits through a processor's writers, such as the holder of a gateway's token. Zero is nobody.
type User [6]byte

// revocationMark follows the date in a revocation's key, and has the version and variant of a dated key.
var revocationMark = [4]byte{0x7e, 0x70, 0xbe, 0xed}

// Revocation returns the entry that tells a processor's writers to bundle nothing more of a user. To the log it is a claim like any
// other. It is known by its key's form, and not by one fixed key, since a writer with a horizon takes only keys of a recent date.
func Revocation(made time.Time, of User) Entry {
	var rest [16]byte
	copy(rest[6+copy(rest[6:], revocationMark[:]):], of[:])
	return Entry{Kind: Claim, Key: DatedKey(made, rest)}
}

// Revokes returns the user whom a claim under the key revokes, unless it is linked. Any other entry under it revokes nobody.
func (k Key) Revokes() (_ User, marked bool) {
	return User(k[10:]), [4]byte(k[6:10]) == revocationMark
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
