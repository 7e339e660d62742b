package audit

import (
	"encoding/hex"
	"strconv"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/escape"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const entriesHeading = "position,time,processor,kind,key,from,to,amount,outcome,hold,hold_until,deadline,linked,returns,reference,memo\n"

// appendEntry appends a row of Files.Entries. A cell that does not apply is empty. An entry that ends a hold shows
// that hold's accounts, amount and time, and an attestation shows the available balance as its amount.
func appendEntry(row []byte, l *ledger.Logged) []byte {
	row = appendTime(appendNumber(row, l.Position), l.Time)
	row = append(strconv.AppendUint(row, uint64(l.Processor), 10), ',')
	row = append(append(row, l.Kind.String()...), ',')
	if l.Kind != ledger.Generation && l.Kind != ledger.Lapse {
		row = append(row, l.Key.String()...)
	}
	row = append(row, ',')
	until := l.HoldUntil
	switch {
	case l.Kind.Moves() || l.Kind == ledger.Permit:
		row = strconv.AppendInt(appendAccount(appendAccount(row, l.From), l.To), l.Amount, 10)
	case l.EndsHold():
		row, until = strconv.AppendInt(appendAccount(appendAccount(row, l.Hold.From), l.Hold.To), l.Hold.Settled(&l.Entry), 10), l.Hold.Until
	case l.Kind == ledger.Attest && l.Outcome == ledger.Posted:
		row = strconv.AppendInt(append(appendAccount(row, l.From), ','), l.Balance.Available, 10)
	case l.Kind.NamesAccount():
		row = append(appendAccount(row, l.From), ',')
	case l.Kind.Embargoes():
		row = appendAccount(append(row, ','), l.To)
	default:
		row = append(row, ",,"...)
	}
	row = append(append(append(row, ','), l.Outcome.String()...), ',')
	row = appendTime(appendTime(appendNumber(row, l.Resolves), until), l.Deadline)
	if l.Linked {
		row = append(row, "true"...)
	}
	row = appendNumber(append(row, ','), l.Returns)
	if l.Reference != "" {
		row = escape.AppendCell(row, l.Reference)
	}
	return append(hex.AppendEncode(append(row, ','), []byte(l.Memo)), '\n')
}

// appendNumber appends a cell, which is empty for zero, and its comma. So does appendTime.
func appendNumber(row []byte, n uint64) []byte {
	if n != 0 {
		row = strconv.AppendUint(row, n, 10)
	}
	return append(row, ',')
}

func appendTime(row []byte, unixNano int64) []byte {
	if unixNano != 0 {
		row = time.Unix(0, unixNano).UTC().AppendFormat(row, time.RFC3339Nano)
	}
	return append(row, ',')
}
