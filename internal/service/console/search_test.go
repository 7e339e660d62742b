package console

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// One gateway has every second position up to 200, another every seventh, and a third is down.
func TestPagesOfSeveralGatewaysMissAndRepeatNothing(t *testing.T) {
	c := &Console{config: Config{Indexes: make([]Index, 3)}}
	answer := func(every, after uint64) indexAnswer {
		page := api.Payments{NextAfter: after}
		for page.NextAfter < 200 && len(page.Results) < paymentsInAPage {
			if page.NextAfter++; page.NextAfter%every == 0 {
				page.Results = append(page.Results, api.Payment{Event: api.Event{Position: page.NextAfter}})
			}
		}
		page.More = page.NextAfter < 200
		return indexAnswer{pages: []api.Payments{page}}
	}
	var got, want []uint64
	for after, more := uint64(0), true; more; more = after > 0 {
		found, _ := c.gather([]indexAnswer{answer(2, after), answer(7, after), {err: errors.New("down")}}, &search{after: after})
		if after = found.NextAfter; len(found.Gaps) != 1 || len(found.Processors) != 2 || len(found.Payments) > paymentsInAPage {
			t.Fatalf("a page is %+v", found)
		}
		for _, p := range found.Payments {
			got = append(got, p.Position)
		}
	}
	for position := uint64(1); position <= 200; position++ {
		if position%2 == 0 || position%7 == 0 {
			want = append(want, position)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

// Two gateways each have 25 holds, whose acceptances have the reference, and alternate from position 101 on.
func TestHoldsThatAreFoundByTheirEndsAreAllShown(t *testing.T) {
	c, s := &Console{config: Config{Indexes: make([]Index, 2)}}, &search{text: "Batch"}
	answer := func(gateway uint64) indexAnswer {
		var page api.Payments
		for i := range uint64(25) {
			if end := 101 + 2*i + gateway; end > s.after && len(page.Results) < paymentsInAPage {
				page.Results = append(page.Results, api.Payment{Event: api.Event{Position: 1 + i + 25*gateway}, End: &api.Event{Position: end, Reference: s.text}})
				page.NextAfter, page.More = end, i < 24
			}
		}
		return indexAnswer{pages: []api.Payments{page}}
	}
	var got []uint64
	for range 3 {
		found, _ := c.gather([]indexAnswer{answer(0), answer(1)}, s)
		for _, p := range found.Payments {
			got = append(got, p.Position)
		}
		s.after = found.NextAfter
	}
	if slices.Sort(got); len(got) != 50 || len(slices.Compact(got)) != 50 || s.after != 0 {
		t.Errorf("three pages have %v, and the next begins after %d", got, s.after)
	}
}

func TestOneAnswerHidesNoOthersResults(t *testing.T) {
	token := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(token, []byte("token"), 0o600); err != nil {
		t.Fatal(err)
	}
	c := &Console{config: Config{Indexes: make([]Index, 2)}, gateways: http.DefaultClient}
	ask := func(page string) indexAnswer {
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.FormValue("uetr") != "" {
				w.WriteHeader(http.StatusBadRequest)
			}
			fmt.Fprint(w, page)
		}))
		defer gateway.Close()
		return c.askIndex(t.Context(), Index{URL: gateway.URL, TokenFile: token}, &search{text: "Rent", uetr: ledger.KeyOf(1)})
	}
	found, _ := c.gather([]indexAnswer{ask(`{"results": [{"position": 7}]}`), ask(`{"more": true, "next_after": 0}`)}, new(search))
	if len(found.Payments) != 1 || len(found.Processors) != 1 || len(found.Gaps) != 2 {
		t.Errorf("the page is %+v", found)
	}
}

func TestAGatewayCannotInventAPaymentOrItsEnd(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, BLS: true, Edit: func(g *ledger.Genesis) {
		for id := range g.Validators {
			g.Validators[id].Address = "127.0.0.1:1"
		}
	}})
	sealer, payment := n.Sealer(), testnet.Transfer(1, "0:1", "1:2", 5)
	payment.Reference = "Rent"
	block := sealer.Seal(sealer.Writer(0).Bundle(payment))
	position := block.Header.Position
	receipt, err := proof.NewProver(block).Receipt(position, nil)
	if err != nil {
		t.Fatal(err)
	}
	c := &Console{reader: newReader(n.Trust(), n.Auditor), picture: newPicture(n.Roster, nil)}
	t.Cleanup(c.reader.pool.Close)
	go func() {
		for pause(t.Context(), 20*time.Millisecond) {
			for _, id := range n.Roster.Fleet {
				c.reader.receive(id, &wire.Receipt{Request: c.reader.requests.Load(), Receipt: receipt})
			}
		}
	}()
	found := foundPayment{Position: position}
	if err := c.prove(t.Context(), &search{text: "Rent"}, &found, 0); err != nil || found.Amount != 5 {
		t.Errorf("the true payment is %+v: %v", found, err)
	}
	for text, end := range map[string]uint64{"Wages": 0, "Rent": position} {
		if err := c.prove(t.Context(), &search{text: text}, &found, end); err == nil || !strings.Contains(err.Error(), "a gateway has named") {
			t.Errorf("%s with the end %d: %v", text, end, err)
		}
	}
}
