package console

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	lookupTimeout   = 10 * time.Second
	maxReceiptBytes = 4 << 20 // beside the amendments that the console knows
)

// refusal is a look-up's failure that is the asker's to mend.
type refusal struct {
	error
	code int
}

func refuse(code int, format string, args ...any) error {
	return refusal{fmt.Errorf(format, args...), code}
}

func readToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(text), "\ufeff"))
	if token == "" {
		return "", fmt.Errorf("%s holds no token", path)
	}
	return token, nil
}

// guard serves a look-up to those who have the token.
func (c *Console) guard(find func(*http.Request) (any, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.reader == nil {
			http.Error(w, "This console has no auditor's key, so it cannot read the ledger.", http.StatusForbidden)
			return
		}
		token, err := readToken(c.config.TokenFile)
		if err != nil {
			http.Error(w, "The console's token file is missing, empty or unreadable, so no token works.", http.StatusServiceUnavailable)
			return
		}
		want := sha256.Sum256([]byte("Bearer " + token))
		if got := sha256.Sum256([]byte(r.Header.Get("Authorization"))); subtle.ConstantTimeCompare(got[:], want[:]) == 0 {
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, "The ledger's contents need the console's token.", http.StatusUnauthorized)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), lookupTimeout)
		defer cancel()
		if r.Method == http.MethodPost {
			r.Body = http.MaxBytesReader(w, r.Body, c.receiptLimit())
		}
		var found any
		if c.contradiction() == nil {
			found, err = find(r.WithContext(ctx))
		}
		if lost := c.contradiction(); lost != nil {
			err = refusal{lost, http.StatusConflict}
		}
		if err == nil {
			writeJSON(w, found)
			return
		}
		why := refusal{err, http.StatusBadGateway}
		errors.As(err, &why)
		http.Error(w, why.Error(), why.code)
	})
}

// prepare comes before a look-up believes anything.
func (c *Console) prepare(ctx context.Context) error {
	if err := c.ruleOutOrders(ctx); err != nil {
		return err
	}
	c.recheck(ctx)
	return c.contradiction()
}

// receiptLimit leaves room for every amendment, however a receipt is indented.
func (c *Console) receiptLimit() int64 {
	roster, _ := c.present()
	known, _ := json.MarshalIndent(c.reader.inquire(roster).roster.Amendments, "", "    ") // which cannot fail
	return maxReceiptBytes + 2*int64(len(known))
}

func (c *Console) findPosition(r *http.Request) (any, error) {
	position, err := strconv.ParseUint(r.PathValue("position"), 10, 64)
	if err != nil || position == 0 {
		return nil, refuse(http.StatusBadRequest, "give a position from 1, an account such as 0:17, or a receipt")
	} else if err := c.prepare(r.Context()); err != nil {
		return nil, err
	}
	roster, last := c.present()
	if end, skipped := c.reader.resolve(roster).Skips(position); skipped {
		return nil, refuse(http.StatusNotFound, "a restart order has left out position %d, and all from there to %d", position, end)
	} else if position <= last {
		return c.reader.receipt(r.Context(), roster, position)
	}
	// The picture is always a little late, and after an outage it may be far behind. So the validators are asked all the same.
	ctx, cancel := context.WithTimeout(r.Context(), askTimeout)
	defer cancel()
	receipt, err := c.reader.receipt(ctx, roster, position)
	if err == nil {
		return receipt, nil
	}
	var ends bool
	c.with(func(p *picture) { last, ends = p.position, p.knowsEnd(time.Now()) })
	if ends && position > last {
		return nil, refuse(http.StatusNotFound, "the log ends at position %d", last)
	}
	return nil, fmt.Errorf("the console has seen the log up to position %d, and cannot tell whether it ends there: %w", last, err)
}

func (c *Console) findAccount(r *http.Request) (any, error) {
	account, err := ledger.ParseAccount(r.PathValue("account"))
	if err != nil {
		return nil, refusal{err, http.StatusBadRequest}
	} else if err := c.prepare(r.Context()); err != nil {
		return nil, err
	}
	var roster *ledger.Roster
	var height uint64
	c.with(func(p *picture) { roster, height = p.roster, p.height })
	balance, position, err := c.reader.balance(r.Context(), roster, height, account)
	if err != nil {
		return nil, err
	} else if balance < 0 {
		return nil, refuse(http.StatusNotFound, "account %s had not been opened at position %d", account, position)
	}
	return map[string]any{"account": account, "balance": strconv.FormatInt(balance, 10), "position": position}, nil
}

// total is one processor's money.
type total struct {
	Processor ledger.ProcessorID `json:"processor"`
	Name      string             `json:"name"`
	Accounts  uint32             `json:"accounts"`
	Total     ledger.Money       `json:"total"`
	Held      ledger.Money       `json:"held"`
}

func (c *Console) lastBlock(ctx context.Context) (*proof.Block, *ledger.Roster, error) {
	var roster *ledger.Roster
	var height uint64
	c.with(func(p *picture) { roster, height = p.roster, p.height })
	return c.reader.lastBlock(ctx, roster, height)
}

// findTotals reads every processor's money from the tips of the last block, so all are of one position.
func (c *Console) findTotals(r *http.Request) (any, error) {
	if err := c.prepare(r.Context()); err != nil {
		return nil, err
	}
	block, roster, err := c.lastBlock(r.Context())
	if err != nil {
		return nil, err
	}
	tips := block.Tips
	if block.Header.Version >= ledger.Protocol4 {
		tips = tips[:len(tips)-1] // the last is blank
	}
	totals := make([]total, len(tips))
	for book, tip := range tips {
		totals[book] = total{Processor: ledger.BookOwner(book), Accounts: tip.Accounts, Total: tip.Total, Held: tip.Held}
		if book <= len(roster.Processors) {
			totals[book].Name = roster.Party(ledger.BookOwner(book)).Name
		}
	}
	return map[string]any{"position": block.Header.Position, "totals": totals}, nil
}

func (c *Console) checkReceipt(r *http.Request) (any, error) {
	var receipt proof.Receipt
	err := json.NewDecoder(r.Body).Decode(&receipt)
	trust := c.reader.trusted()
	var sealer *ledger.Roster
	if err == nil {
		sealer, err = receipt.Sealer(keys.BLS, trust.Roster)
	}
	if err == nil {
		seal, by := trust.Basis(&receipt, sealer)
		err = trust.Admits(&seal.Header, by) // whoever gave it to the asker may have forged it
	}
	if err != nil {
		return nil, refuse(http.StatusUnprocessableEntity, "not a valid receipt of this network: %w", err)
	}
	if err := cmp.Or(trust.Check(time.Now()), c.prepare(r.Context())); err != nil {
		return nil, fmt.Errorf("the receipt is unconfirmed: %w", err)
	}
	roster, _ := c.present()
	if roster = c.reader.resolve(roster); receipt.Proof.Latest().StandsUnder(roster) {
		return &receipt, nil
	}
	logged, err := c.reader.receipt(r.Context(), roster, receipt.Position)
	if err != nil {
		return nil, fmt.Errorf("the receipt is unconfirmed: %w", err)
	} else if logged.Proof.Header != receipt.Proof.Header {
		return nil, refuse(http.StatusUnprocessableEntity, "not a valid receipt of this network: the present fleet has another block at its position")
	}
	return &receipt, nil
}

func (c *Console) present() (roster *ledger.Roster, position uint64) {
	c.with(func(p *picture) { roster, position = p.roster, p.position })
	return roster, position
}
