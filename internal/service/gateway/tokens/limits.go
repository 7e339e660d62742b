package tokens

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A token's limits are in a comment that names its ID.
//
//	# limits 9f86d081884c accounts=0:7,0:100-0:199 max-amount=5000 no-issue
//
// Such a token is hashed behind a prefix that no HTTP header can hold. So it works only where that comment is understood: a gateway of
// 537f0ad, or a file that has lost the comment, has no such token, and all others go on working.
const (
	limitsPrefix  = "# limits "
	limitedDomain = "limited\n"
	maxRanges     = 256
)

func hashOf(token string, limited bool) [sha256.Size]byte {
	if limited {
		token = limitedDomain + token
	}
	return sha256.Sum256([]byte(token))
}

var errLimits = fmt.Errorf("a token's limits are one or more of: up to %d accounts or ranges, a positive largest amount, and no issuing", maxRanges)

func checkLimits(l *api.TokenLimits) error {
	if l != nil && (l.Equal(new(api.TokenLimits)) || l.MaxAmount < 0 || len(l.Accounts) > maxRanges) {
		return errLimits
	}
	return nil
}

// LimitList returns the limits as the token file has them, with a space before each.
func (g *Grant) LimitList() string {
	if g.Limits == nil {
		return ""
	}
	var text strings.Builder
	separator := " accounts="
	for _, r := range g.Limits.Accounts {
		text.WriteString(separator + r.String())
		separator = ","
	}
	if g.Limits.MaxAmount != 0 {
		fmt.Fprintf(&text, " max-amount=%d", g.Limits.MaxAmount)
	}
	if g.Limits.NoIssue {
		text.WriteString(" no-issue")
	}
	return text.String()
}

func (g *Grant) limitsLine() string {
	if g.Limits == nil {
		return ""
	}
	return limitsPrefix + g.ID().String() + g.LimitList() + "\n"
}

// addLimits gives grants the limits that a token file's lines have for them. Those of other IDs are not read, since a crash may have cut one short.
func addLimits(grants []Grant, lines []string) error {
	byID := map[ledger.User]*Grant{}
	for i := range grants {
		byID[grants[i].ID()] = &grants[i]
	}
	for i, line := range lines {
		rest, marked := strings.CutPrefix(strings.TrimSpace(line), limitsPrefix)
		words := wordsOf(rest)
		if !marked || len(words) == 0 {
			continue
		}
		id, _ := ledger.ParseUser(words[0])
		grant := byID[id]
		if grant == nil {
			continue
		}
		limits, err := parseLimits(words[1:])
		if err != nil || grant.Limits != nil {
			return fmt.Errorf("line %d: %w, on one line", i+1, errLimits)
		}
		grant.Limits = limits
	}
	return nil
}

func parseLimits(words []string) (*api.TokenLimits, error) {
	l := new(api.TokenLimits)
	for _, word := range words {
		var err error
		switch name, value, _ := strings.Cut(word, "="); {
		case name == "accounts" && l.Accounts == nil:
			for text := range strings.SplitSeq(value, ",") {
				var r api.AccountRange
				err = errors.Join(err, r.UnmarshalText([]byte(text)))
				l.Accounts = append(l.Accounts, r)
			}
		case name == "max-amount" && l.MaxAmount == 0:
			if l.MaxAmount, err = strconv.ParseInt(value, 10, 64); l.MaxAmount == 0 {
				err = errLimits
			}
		case word == "no-issue":
			l.NoIssue = true
		default:
			err = errLimits
		}
		if err != nil {
			return nil, err
		}
	}
	return l, checkLimits(l)
}
