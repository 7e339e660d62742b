package console

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAReceiptMayBeAsLargeAsTheKnownAmendmentsMakeIt(t *testing.T) {
	trust, auditor := small.Trust(), ledger.Party{Name: strings.Repeat("x", 255), Key: keys.FromSeed([32]byte{1}).Public()}
	var err error
	for err == nil && len(trust.Roster.Amendments) < 80 {
		a := &ledger.Amendment{Auditors: slices.Repeat([]ledger.Party{auditor}, 200)} // added and removed
		small.Approve(trust.Roster, ledger.KeyOf(1), a)
		trust.Roster, err = trust.Roster.Amend(small.Scheme, a)
	}
	if err != nil {
		t.Fatal(err)
	}
	c, err := New(Config{Genesis: small.Genesis, StatusURLs: []string{"nowhere"}, Auditor: small.Auditor, TokenFile: tokenFile(t), Trust: trust})
	if err != nil {
		t.Fatal(err)
	}
	defer c.reader.pool.Close()
	text, err := json.MarshalIndent(trust.Roster.Amendments, "", "  ")
	if err != nil || len(text) <= maxReceiptBytes {
		t.Fatal(len(text), err)
	}
	for copies, taken := range map[int]bool{1: true, 4: false} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/api/receipts", bytes.NewReader(bytes.Repeat(text, copies)))
		r.Header.Set("Authorization", "Bearer secret")
		c.guard(func(r *http.Request) (any, error) { return io.Copy(io.Discard, r.Body) }).ServeHTTP(w, r)
		if (w.Code == http.StatusOK) != taken {
			t.Errorf("%d MiB get %d: %s", copies*len(text)>>20, w.Code, w.Body)
		}
	}
}
