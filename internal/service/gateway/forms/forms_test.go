package forms

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// FuzzTransferForm checks that whatever the strict reader accepts means the same to encoding/json.
func FuzzTransferForm(f *testing.F) {
	f.Add(`{"transfers":[{"key":"7","from":"0:1","to":"1:2","amount":"5"}]}`)
	f.Add(` {"transfers": [{"amount":"\u0035","to":"1:2","from":"0:1","key":18446744073709551616}]} `)
	f.Add(`{"transfers":[{"key":{"a":[]},"from":null}],"x":1}`)
	f.Add(`{"transfers":[{"key":"7","from":"0:1","to":"1:2","amount":"5"]]}`)
	f.Fuzz(func(t *testing.T, body string) {
		entries, p := Transfers.Read(strings.NewReader(body), -1)
		if p != nil {
			if p.Status/100 != 4 || p.Detail == "" || call.WriteJSON(new(bytes.Buffer), p) != nil {
				t.Fatalf("a poor refusal: %+v", p)
			}
			return
		}
		var plain struct {
			Transfers []struct {
				From, To ledger.Account
				Amount   json.Number
			}
		}
		if err := json.Unmarshal([]byte(body), &plain); err != nil && !json.Valid([]byte(body)) || err == nil && len(plain.Transfers) != len(entries) {
			t.Fatalf("accepted %d entries of a body that reads as %+v, %v", len(entries), plain, err)
		} else if err != nil {
			return // an amount with leading zeros
		}
		for i, want := range plain.Transfers {
			if amount, _ := want.Amount.Int64(); entries[i].From != want.From || entries[i].To != want.To || entries[i].Amount != amount || amount <= 0 {
				t.Fatalf("read %+v for %+v", entries[i], want)
			}
		}
	})
}

func BenchmarkReadTransfers(b *testing.B) {
	request := api.Transfers{Transfers: make([]api.Transfer, 1000)}
	for i := range request.Transfers {
		request.Transfers[i] = api.Transfer{Key: ledger.Key(uuid.New()), From: ledger.Account{Index: 1234567}, To: ledger.Account{Processor: 42, Index: 7654321}, Amount: 1250}
	}
	body, _ := json.Marshal(request)
	b.ReportAllocs()
	for b.Loop() {
		if _, p := Transfers.Read(bytes.NewReader(body), int64(len(body))); p != nil {
			b.Fatal(p)
		}
	}
}
