package api

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// AccountRange is an account, and those after it up to an index.
type AccountRange struct {
	First ledger.Account
	Last  uint32
}

// Has reports whether an account is in the range.
func (r AccountRange) Has(a ledger.Account) bool {
	return a.Processor == r.First.Processor && r.First.Index <= a.Index && a.Index <= r.Last
}

func (r AccountRange) String() string {
	if r.Last == r.First.Index {
		return r.First.String()
	}
	return fmt.Sprintf("%s-%d:%d", r.First, r.First.Processor, r.Last)
}

// MarshalText implements encoding.TextMarshaler.
func (r AccountRange) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads one account, such as 1:7, or several, such as 1:7-1:9 or 1:7-9.
func (r *AccountRange) UnmarshalText(text []byte) error {
	first, last, several := strings.Cut(string(text), "-")
	account, err := ledger.ParseAccount(first)
	end := uint64(account.Index)
	if several && err == nil {
		end, err = strconv.ParseUint(strings.TrimPrefix(last, fmt.Sprintf("%d:", account.Processor)), 10, 32)
	}
	if err != nil || end < uint64(account.Index) {
		return fmt.Errorf("%q is neither an account, such as 1:7, nor a range of one processor's, such as 1:7-1:9", text)
	}
	*r = AccountRange{account, uint32(end)}
	return nil
}

// TokenLimits narrow what a token's scopes allow. The zero value has none.
type TokenLimits struct {
	Accounts  []AccountRange `json:"accounts,omitzero" doc:"The token pays only from these accounts, and answers only the holds that are payable to them. Each is an account or a range, such as 0:100-0:199."`
	MaxAmount int64          `json:"max_amount,string,omitzero" doc:"The most that it can move in one entry."`
	NoIssue   bool           `json:"no_issue,omitzero" doc:"True if it cannot issue money."`
}

// Equal reports whether two tokens have the same limits. Nil has none.
func (l *TokenLimits) Equal(other *TokenLimits) bool {
	if l == nil || other == nil {
		return l == other
	}
	return slices.Equal(l.Accounts, other.Accounts) && l.MaxAmount == other.MaxAmount && l.NoIssue == other.NoIssue
}

// CheckAccount returns a problem unless the token may use an account. No refusal repeats what it refuses, since a token may
// have sent only a payment's name.
func (l *TokenLimits) CheckAccount(a ledger.Account) *Problem {
	if len(l.Accounts) > 0 && !slices.ContainsFunc(l.Accounts, func(r AccountRange) bool { return r.Has(a) }) {
		return Problemf(TokenLimit, "this token is limited to other accounts; use another token")
	}
	return nil
}

// CheckAmount returns a problem unless the token may move so much in one entry.
func (l *TokenLimits) CheckAmount(amount int64) *Problem {
	if l.MaxAmount != 0 && amount > l.MaxAmount {
		return Problemf(TokenLimit, "this token moves at most %d minor units at once; use another token", l.MaxAmount)
	}
	return nil
}
