// Package tokens says who may call a gateway, and for what.
//
// A token file has one line for each token: a name, the token's scopes, and its SHA-256 hash.
//
//	checkout read,pay sha256:9f86d081…
//
// A revoked token leaves a comment with its name and its ID, which is the beginning of that hash.
//
//	# revoked checkout 9f86d081884c
//
// A token that takes a revoked one's name gets a comment too. If its line were deleted, a revocation would otherwise pass for a repeat.
//
//	# reused checkout 60303ae22b99
//
// The token itself is shown once, when it is made, and is stored nowhere. It is 130 random bits, so a fast
// hash protects it as well as a slow one would.
package tokens

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Scope is a group of calls. No scope implies another.
type Scope string

// The scopes.
const (
	Read       Scope = "read"       // results, receipts, balances, statements and events
	Pay        Scope = "pay"        // transfers, returns, and answers to holds
	Administer Scope = "administer" // accounts, freezes, keys, the roster and the supply of money
)

// AllScopes lists every scope.
var AllScopes = []Scope{Read, Pay, Administer}

// Grant is what a gateway knows of one token.
type Grant struct {
	Name   string            `json:"name"`
	Scopes []Scope           `json:"scopes"`
	Hash   [sha256.Size]byte `json:"-"`
	// Limits is nil if the token has none.
	Limits *api.TokenLimits `json:"limits,omitzero"`
}

// ID names the token in the log.
func (g *Grant) ID() ledger.User { return ledger.User(g.Hash[:]) }

// Allows reports whether the token has a scope.
func (g *Grant) Allows(scope Scope) bool { return slices.Contains(g.Scopes, scope) }

const (
	hashPrefix    = "sha256:"
	byteOrderMark = "\ufeff" // some editors begin a file with one
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// New makes a token, and the grant by which a gateway recognises it.
func New(name string, scopes ...Scope) (token string, grant Grant, err error) {
	return newLimited(name, nil, scopes)
}

func newLimited(name string, limits *api.TokenLimits, scopes []Scope) (token string, grant Grant, err error) {
	token = rand.Text()
	grant = Grant{Name: name, Scopes: scopes, Hash: hashOf(token, limits != nil), Limits: limits}
	return token, grant, errors.Join(grant.check(), checkLimits(limits))
}

func (g *Grant) check() error {
	if !validName.MatchString(g.Name) {
		return errors.New("a token's name is up to 64 letters, digits, dots, dashes and underscores")
	}
	unknown := func(scope Scope) bool { return !slices.Contains(AllScopes, scope) }
	if len(g.Scopes) == 0 || slices.ContainsFunc(g.Scopes, unknown) {
		return errors.New("a token needs one or more of the scopes read, pay and administer")
	}
	return nil
}

// ScopeList returns the scopes with commas between them.
func (g *Grant) ScopeList() string {
	names := make([]string, len(g.Scopes))
	for i, scope := range g.Scopes {
		names[i] = string(scope)
	}
	return strings.Join(names, ",")
}

// Line returns the grant as a line of a token file.
func (g *Grant) Line() string {
	return fmt.Sprintf("%s %s %s%x\n", g.Name, g.ScopeList(), hashPrefix, g.Hash)
}

// Parse reads a token file, skipping empty lines and # comments. Its errors never quote a line, which may be
// a token that someone has pasted there.
func Parse(text string) ([]Grant, error) {
	var grants []Grant
	lines := strings.Split(strings.TrimPrefix(text, byteOrderMark), "\n")
	for i, line := range lines {
		words := wordsOf(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		grant, err := parseLine(words)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		repeats := func(other Grant) bool { return other.Name == grant.Name || other.Hash == grant.Hash }
		if slices.ContainsFunc(grants, repeats) {
			return nil, fmt.Errorf("line %d repeats the name or the hash of an earlier one", i+1)
		}
		grants = append(grants, grant)
	}
	if err := addLimits(grants, lines); err != nil {
		return nil, err
	}
	return grants, nil
}

const revokedPrefix, reusedPrefix = "# revoked ", "# reused "

// revokedIn returns the IDs in a token file's comments on revoked tokens, by name.
func revokedIn(text string) map[string][]ledger.User {
	revoked := map[string][]ledger.User{}
	for line := range strings.Lines(strings.TrimPrefix(text, byteOrderMark)) {
		if name, id, found := parseNote(line, revokedPrefix); found {
			revoked[name] = append(revoked[name], id)
		}
	}
	return revoked
}

// parseNote reads a comment that has a token's name and ID.
func parseNote(line, prefix string) (name string, id ledger.User, found bool) {
	rest, marked := strings.CutPrefix(strings.TrimSpace(line), prefix)
	words := wordsOf(rest)
	if !marked || len(words) != 2 {
		return "", id, false
	}
	id, err := ledger.ParseUser(words[1])
	return words[0], id, err == nil
}

func note(prefix, name string, id ledger.User) string { return prefix + name + " " + id.String() }

// wordsOf ends a line at its first zero byte, which is what a crash leaves of text that was being appended.
func wordsOf(line string) []string {
	line, _, _ = strings.Cut(line, "\x00")
	return strings.Fields(line)
}

var errForm = errors.New("a line is a name, scopes and a hash, never the token itself; write it with: tidewater token add")

func parseLine(words []string) (Grant, error) {
	if len(words) != 3 {
		return Grant{}, errForm
	}
	digits, isHash := strings.CutPrefix(words[2], hashPrefix)
	hash, err := hex.DecodeString(digits)
	if !isHash || err != nil || len(hash) != sha256.Size {
		return Grant{}, errForm
	}
	grant := Grant{Name: words[0], Hash: [sha256.Size]byte(hash)}
	for scope := range strings.SplitSeq(words[1], ",") {
		grant.Scopes = append(grant.Scopes, Scope(scope))
	}
	return grant, grant.check()
}

// tokenLength is that of rand.Text, whose alphabet is base32.
const tokenLength = 26

// Mask replaces whatever in a text has the form of a token with asterisks.
func Mask(text string) string {
	var masked []byte
	run := 0
	for i, c := range []byte(text) {
		if run++; (c < 'A' || c > 'Z') && (c < '2' || c > '7') {
			run = 0
		}
		if run >= tokenLength {
			if masked == nil {
				masked = []byte(text)
			}
			copy(masked[i+1-tokenLength:], strings.Repeat("*", tokenLength))
		}
	}
	if masked == nil {
		return text
	}
	return string(masked)
}
