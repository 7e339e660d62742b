// Package ledger defines what goes into the log (entries, bundles and batches), who may put it there
// (genesis and the roster), and what it does to the accounts (State). It is pure: the same bundles in
// the same order give the same results anywhere.
package ledger

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/canon"
)

// ProcessorID numbers processors from 0.
type ProcessorID uint16

// Authority is the clearing authority. It writes to the log like a processor, has the one account
// 65535:0, and alone may issue and redeem money.
const Authority ProcessorID = math.MaxUint16

// Book returns the processor's index among books and tips, where the authority comes first.
func (p ProcessorID) Book() int { return int(p + 1) }

// BookOwner is the inverse of ProcessorID.Book.
func BookOwner(book int) ProcessorID { return ProcessorID(book) - 1 }

// ValidatorID numbers validators from 0. An ID is never given to another validator.
type ValidatorID uint16

// Account is written "processor:index".
type Account struct {
	Processor ProcessorID
	Index     uint32
}

// ParseAccount reads "processor:index".
func ParseAccount(text string) (Account, error) {
	left, right, _ := strings.Cut(text, ":")
	processor, err1 := strconv.ParseUint(left, 10, 16)
	index, err2 := strconv.ParseUint(right, 10, 32)
	if err1 != nil || err2 != nil {
		return Account{}, fmt.Errorf("account %.40q is not processor:index, such as 0:17", text)
	}
	return Account{ProcessorID(processor), uint32(index)}, nil
}

func (a Account) String() string { return string(a.Append(make([]byte, 0, 16))) }

// Append appends String.
func (a Account) Append(text []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(text, uint64(a.Processor), 10), ':'), uint64(a.Index), 10)
}

// MarshalText implements encoding.TextMarshaler.
func (a Account) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Account) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAccount(string(text))
	return err
}

// Code implements canon.Value.
func (a *Account) Code(c *canon.Codec) {
	canon.U16(c, &a.Processor)
	canon.U32(c, &a.Index)
}

// Key is a processor's own name for an entry: a big-endian 128-bit number.
type Key [16]byte

// KeyOf returns the key with the value n.
func KeyOf(n uint64) (k Key) {
	binary.BigEndian.PutUint64(k[8:], n)
	return k
}

// ParseKey reads a UUID or an unsigned decimal below 2^128.
func ParseKey(text string) (Key, error) {
	if len(text) == 36 && text[8] == '-' {
		if id, err := uuid.Parse(text); err == nil {
			return Key(id), nil
		}
	} else if n, err := strconv.ParseUint(text, 10, 64); err == nil {
		return KeyOf(n), nil
	} else if k, ok := parseWideKey(text); ok {
		return k, nil
	}
	return Key{}, fmt.Errorf("key %.50q is neither a UUID nor an unsigned decimal below 2^128", text)
}

func parseWideKey(text string) (k Key, ok bool) {
	for _, digit := range []byte(text) {
		if digit < '0' || digit > '9' {
			return k, false
		}
		carry := int(digit - '0')
		for i := len(k) - 1; i >= 0; i-- {
			carry += 10 * int(k[i])
			k[i], carry = byte(carry), carry>>8
		}
		if carry != 0 {
			return k, false
		}
	}
	return k, text != ""
}

// String gives a decimal below 2^64 and a UUID otherwise.
func (k Key) String() string { return string(k.Append(make([]byte, 0, 36))) }

// Append appends String.
func (k Key) Append(text []byte) []byte {
	if binary.BigEndian.Uint64(k[:8]) == 0 {
		return strconv.AppendUint(text, binary.BigEndian.Uint64(k[8:]), 10)
	}
	for _, group := range [][]byte{k[:4], k[4:6], k[6:8], k[8:10]} {
		text = append(hex.AppendEncode(text, group), '-')
	}
	return hex.AppendEncode(text, k[10:])
}

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return k.Append(make([]byte, 0, 36)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) (err error) {
	*k, err = ParseKey(string(text))
	return err
}

// Outcome is what executing an entry did. An entry that has not Succeeded changed nothing, and that is just as final.
type Outcome uint8

// The outcomes. Their numbers are part of the log's format.
const (
	Posted            Outcome = iota
	InsufficientFunds         // the payer's balance is less than the amount
	UnknownAccount            // the payer or payee has not been opened
	Overflow                  // the payee's balance would pass 2^63-1, or no account can be added
	SameAccount               // the payer is the payee
	Unauthorized              // a signature, an approval or the authority's role is missing
	Invalid                   // the amount is zero, the body cannot be applied, or a chain has no last transfer
	Held                      // the amount is set aside
	Released                  // the hold was refused, and its payer has the amount again
	Lapsed                    // the hold's time came, and its payer has the amount again
	Expired                   // the deadline had passed, or the hold's time had already come
	LinkedFailed              // another transfer of its chain was rejected
	AccountFrozen             // the payer is frozen
	UnknownHold               // no hold at that position is still open and payable to the processor
	OverQuota                 // it would take the processor beyond its Quota
	Suspended                 // an amendment has suspended the payer's processor, or the payee's
	Closed                    // the account is closed from now on
	NotEmpty                  // the account to be closed has money, or an open hold from or to it
	AccountClosed             // an account that the entry names has been closed
	OverPaymentLimit          // the amount is above Limits.LargestPayment
	OverDailyLimit            // it would take the day's sum above Limits.DailyOutflow or Limits.DailyIssue
)

var outcomeNames = []string{
	"posted", "insufficient_funds", "unknown_account", "overflow", "same_account", "unauthorized", "invalid",
	"held", "released", "lapsed", "expired", "linked_failed", "account_frozen", "unknown_hold", "over_quota",
	"suspended", "closed", "not_empty", "account_closed", "over_payment_limit", "over_daily_limit",
}

// Succeeded reports whether the entry took effect.
func (o Outcome) Succeeded() bool { return o == Posted || o >= Held && o <= Lapsed || o == Closed }

func (o Outcome) String() string { return nameOf(outcomeNames, uint8(o)) }

// MarshalText implements encoding.TextMarshaler.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (o *Outcome) UnmarshalText(text []byte) error {
	return parseName(outcomeNames, "outcome", text, (*uint8)(o))
}

func nameOf(names []string, n uint8) string {
	if int(n) < len(names) {
		return names[n]
	}
	return "unknown_" + strconv.Itoa(int(n))
}

func parseName(names []string, what string, text []byte, n *uint8) error {
	for i, name := range names {
		if name == string(text) {
			*n = uint8(i)
			return nil
		}
	}
	return fmt.Errorf("%.40q is no %s", text, what)
}
