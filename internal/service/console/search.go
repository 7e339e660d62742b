package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Only gateways index references and UETRs. The console takes nothing but positions from them, and shows what it has verified
// there as an auditor. So a gateway can leave a payment out but cannot invent one, and the memos that it has decrypted go no further.

const paymentsInAPage = 20

// Index is a gateway that the console may search.
type Index struct {
	URL       string
	TokenFile string // holds a token with the scope read
}

// search is for a reference, and also for a UETR if it has that form.
type search struct {
	text   string
	uetr   ledger.Key
	scheme iso20022.Scheme
	after  uint64
}

func (s *search) matches(r *proof.Receipt) bool {
	return r.Entry.Kind.Moves() && (s.isReferenceOf(r) ||
		s.uetr != ledger.Key{} && (r.Entry.Key == s.uetr || s.scheme.StandIn(r.Position) == s.uetr))
}

func (s *search) isReferenceOf(r *proof.Receipt) bool {
	return client.StorableReference(r.Entry.Reference) == client.StorableReference(s.text)
}

type foundPayment struct {
	Position uint64         `json:"position"`
	From     ledger.Account `json:"from"`
	To       ledger.Account `json:"to"`
	Amount   int64          `json:"amount,string"`
	Outcome  ledger.Outcome `json:"outcome"`
	End      *foundPayment  `json:"end,omitzero"` // of a hold
}

type foundPayments struct {
	Payments   []foundPayment       `json:"payments"`
	NextAfter  uint64               `json:"next_after,omitzero"` // zero on the last page
	Processors []ledger.ProcessorID `json:"processors"`          // whose payments were searched
	Gaps       []string             `json:"gaps,omitempty"`
}

func (c *Console) findPayments(r *http.Request) (any, error) {
	s := search{text: r.FormValue("q"), scheme: iso20022.Scheme{Network: c.founding.Network}}
	var err error
	if s.after, err = strconv.ParseUint(cmp.Or(r.FormValue("after"), "0"), 10, 63); err != nil {
		return nil, refuse(http.StatusBadRequest, "after must be a position")
	} else if s.text == "" || len(s.text) > ledger.MaxReference {
		return nil, refuse(http.StatusBadRequest, "give a UETR, or a reference of 1 to %d bytes", ledger.MaxReference)
	} else if len(c.config.Indexes) == 0 {
		return nil, refuse(http.StatusForbidden, "this console has no gateway in which to search for a reference or UETR: start it with --search")
	}
	if key, err := ledger.ParseKey(s.text); err == nil {
		if _, isStandIn := s.scheme.PositionOf(key); isStandIn || s.scheme.IsUETR(key) {
			s.uetr = key
		}
	}

	answers := make([]indexAnswer, len(c.config.Indexes))
	var asking sync.WaitGroup
	for i, index := range c.config.Indexes {
		asking.Go(func() { answers[i] = c.askIndex(r.Context(), index, &s) })
	}
	asking.Wait()
	found, ends := c.gather(answers, &s)
	if len(found.Processors) == 0 {
		return nil, errors.New(found.Gaps[0])
	}
	if err := c.prepare(r.Context()); err != nil {
		return nil, err
	}
	var proving errgroup.Group
	proving.SetLimit(4)
	for i := range found.Payments {
		p := &found.Payments[i]
		proving.Go(func() error { return c.prove(r.Context(), &s, p, ends[p.Position]) })
	}
	return found, proving.Wait()
}

type indexAnswer struct {
	status api.Health
	pages  []api.Payments
	err    error
	// noUETR is why only references were searched.
	noUETR error
}

func (c *Console) askIndex(ctx context.Context, index Index, s *search) (a indexAnswer) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout/2)
	defer cancel()
	direct := &http.Client{Transport: c.gateways.Transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	gateway := api.Caller{URL: index.URL, HTTP: direct}
	if gateway.Token, a.err = readToken(index.TokenFile); a.err == nil {
		a.err = gateway.Get(ctx, "/v1/status", &a.status)
	}
	ask := func(query string) error {
		var page api.Payments
		path := fmt.Sprintf("/v1/transfers?%s&after=%d&limit=%d&wait=%v", query, max(s.after, a.status.HorizonPosition), paymentsInAPage, lookupTimeout/5)
		if err := gateway.Get(ctx, path, &page); err != nil {
			return err
		}
		if page.More && page.NextAfter <= s.after { // it would cut off the other gateways' results
			return errors.New("it says that it has more, but gets no further")
		}
		a.pages = append(a.pages, page)
		return nil
	}
	if a.err == nil {
		a.err = ask("reference=" + url.QueryEscape(s.text))
	}
	if a.err == nil && s.uetr != (ledger.Key{}) {
		a.noUETR = ask("uetr=" + s.uetr.String())
	}
	return a
}

// listedAt returns the position by which a gateway pages a payment. That is its end's, if the search finds only that.
func (s *search) listedAt(p *api.Payment, horizon uint64) uint64 {
	if p.End != nil && (p.Position <= max(s.after, horizon) || p.Reference != s.text && p.End.Reference == s.text) {
		return p.End.Position
	}
	return p.Position
}

// gather makes one page of the gateways' positions, and says where each hold has ended.
func (c *Console) gather(answers []indexAnswer, s *search) (found *foundPayments, ends map[uint64]uint64) {
	found, ends = &foundPayments{Payments: []foundPayment{}}, map[uint64]uint64{}
	listed, through := map[uint64]uint64{}, uint64(math.MaxUint64)
	for i, a := range answers {
		if a.err != nil {
			found.Gaps = append(found.Gaps, fmt.Sprintf("%s could not be searched: %v", redacted(c.config.Indexes[i].URL), a.err))
		} else if found.Processors = append(found.Processors, a.status.Processor); a.status.HorizonPosition > s.after {
			found.Gaps = append(found.Gaps, fmt.Sprintf("Processor %d's gateway has forgotten all up to position %d.", a.status.Processor, a.status.HorizonPosition))
		}
		if a.noUETR != nil {
			found.Gaps = append(found.Gaps, fmt.Sprintf("Processor %d's gateway was searched only for a reference: %v", a.status.Processor, a.noUETR))
		}
		for _, page := range a.pages {
			if page.More {
				through = min(through, page.NextAfter)
			}
			for _, p := range page.Results {
				at := s.listedAt(&p, a.status.HorizonPosition)
				listed[p.Position] = min(cmp.Or(listed[p.Position], at), at)
				ends[p.Position] = max(ends[p.Position], cmp.Or(p.End, new(api.Event)).Position)
			}
		}
	}
	for _, position := range slices.SortedFunc(maps.Keys(listed), func(a, b uint64) int { return cmp.Compare(listed[a], listed[b]) }) {
		if len(found.Payments) == paymentsInAPage {
			through = min(through, listed[position]-1)
		}
		if listed[position] <= through {
			found.Payments = append(found.Payments, foundPayment{Position: position})
		}
	}
	if through != math.MaxUint64 {
		found.NextAfter = through
	}
	return found, ends
}

// prove fills in a payment from the receipts of its position, and of its end unless that is zero.
func (c *Console) prove(ctx context.Context, s *search, p *foundPayment, end uint64) error {
	roster, _ := c.present()
	r, err := c.reader.receipt(ctx, roster, p.Position)
	if err != nil {
		return err
	}
	p.From, p.To, p.Amount, p.Outcome = r.Entry.From, r.Entry.To, r.Entry.Amount, r.Outcome
	matches := s.matches(r)
	if end != 0 {
		if r, err = c.reader.receipt(ctx, roster, end); err != nil {
			return err
		} else if !r.Outcome.Succeeded() || r.Hold.Position != p.Position {
			return fmt.Errorf("a gateway has named position %d, which does not end the hold at %d", end, p.Position)
		}
		p.End = &foundPayment{Position: end, From: p.From, To: p.To, Amount: r.Hold.Settled(&r.Entry), Outcome: r.Outcome}
		matches = matches || s.isReferenceOf(r)
	}
	if !matches {
		return fmt.Errorf("a gateway has named position %d, which holds no such payment", p.Position)
	}
	return nil
}
