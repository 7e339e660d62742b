package gateway

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"strings"
)

const minTokenLength = 16

// Tokens are the bearer tokens that a gateway accepts. Only their hashes are kept, which also makes every
// comparison take the same time.
type Tokens [][sha256.Size]byte

// ParseTokens reads one token from each line that is not empty or a # comment. Having several lets a
// processor replace one without a pause.
func ParseTokens(text string) (tokens Tokens, err error) {
	for i, line := range strings.Split(text, "\n") {
		token := strings.TrimSpace(line)
		if token == "" || token[0] == '#' {
			continue
		}
		if len(token) < minTokenLength {
			return nil, fmt.Errorf("the token on line %d is shorter than %d characters; make one with: openssl rand -hex 24", i+1, minTokenLength)
		}
		tokens = append(tokens, sha256.Sum256([]byte(token)))
	}
	if len(tokens) == 0 {
		return nil, errors.New("there is no token; make one with: openssl rand -hex 24")
	}
	return tokens, nil
}

// admit reports whether an Authorization header carries one of the tokens.
func (t Tokens) admit(header string) bool {
	scheme, token, _ := strings.Cut(header, " ")
	hash, matches := sha256.Sum256([]byte(strings.TrimSpace(token))), 0
	for _, known := range t {
		matches |= subtle.ConstantTimeCompare(known[:], hash[:])
	}
	return matches == 1 && strings.EqualFold(scheme, "Bearer")
}
