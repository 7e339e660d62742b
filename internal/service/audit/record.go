package audit

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/runtime/cores"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// record does an auditor's own work on a block that the state has just executed, given the books as they were before it.
func (a *auditor) record(b *proof.Block, t *tally, done *chain.Committed, before *ledger.Books) error {
	last := t.sums.Position
	if a.last = b; last < b.Header.Position {
		a.beyond, a.before = b, before
	}
	if err := a.checkDebits(t.debits); err != nil {
		return err
	}
	inRaw, err := a.passTail(b)
	if err != nil {
		return fmt.Errorf("%w: %w", errOutput, err)
	}
	if netted := a.net.observe(&b.Header, max(a.report.Position, b.Before()), last); netted || a.Entry != nil {
		b.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			if from, to, amount, pays := payment(l); pays && netted {
				a.net.add(l.Position, from, to, amount)
			}
			if a.Entry != nil && l.Position <= last {
				a.Entry(l)
			}
		})
	}
	if done.Manifest != nil {
		t.completes = done.Manifest.Checkpoint()
	}
	if a.Files.Flows != "" && last == b.Header.Position {
		a.writeFlows(t, a.report.Position)
	}
	a.exports.addOrder(t, b, before)
	a.report.add(t)
	a.authorityNamed = a.authorityNamed || t.authorityNamed
	if err := errors.Join(a.exports.block(b, t, inRaw), a.keys.add(t.dealt), a.keepCheckpoint(done)); err != nil {
		return fmt.Errorf("%w: %w", errOutput, err)
	}
	return nil
}

var errOutput = errors.New("cannot write")

// checkDebits looks at the balance of each payer in the last block. It has a loop of its own so that
// the cache misses overlap: taken one at a time, they cost more than execution.
// If a book has closed accounts, an overdraft that looks like their mark is left to settle, where the state counts the marks.
func (a *auditor) checkDebits(debits []debit) error {
	balances, books := a.state.AllBalances(), a.state.Books()
	parts := slices.Collect(slices.Chunk(debits, 4096))
	first := make([]int, len(parts))
	cores.Each(len(parts), func(i int) {
		first[i] = slices.IndexFunc(parts[i], func(d debit) bool {
			balance := balances[d.Processor.Book()][d.Index]
			return balance < 0 && (balance != ledger.ClosedBalance || books.Of(d.Processor).Closed == 0)
		})
	})
	for i, at := range first {
		if at >= 0 {
			return &Fault{Position: parts[i][at].position, Height: a.state.Height(), Problem: fmt.Sprintf("account %s is overdrawn", parts[i][at].Account)}
		}
	}
	return nil
}

// settleEvery is the least time between two settlings. They also take no more than a fifth of the time.
const settleEvery = 30 * time.Second

// settle runs the checks that pass over everything, and saves the progress that they vouch for.
func (a *auditor) settle() error {
	began := time.Now()
	defer func() { a.settleDue = time.Now().Add(max(settleEvery, 4*time.Since(began))) }()
	if err := a.checkKeys(); err != nil {
		return err
	}
	if a.beyond != nil { // progress was saved before that block
		return a.saveSent()
	}
	if fault := a.report.checkSum(a.opening(), a.state.AllBalances()); fault != nil {
		return fault
	}
	if err := a.checkHolds(); err != nil {
		return err
	}
	if err := a.state.CheckAll(); err != nil { // the totals that the headers show, among much else
		return &Fault{Position: a.report.Position, Problem: err.Error()}
	}
	if err := a.save(); err != nil {
		return fmt.Errorf("%w: %w", errOutput, err)
	}
	return nil
}

// checkHolds checks the open holds against what the log's entries have set aside and not handed over.
func (a *auditor) checkHolds() error {
	var sum ledger.Money
	for _, h := range a.state.OpenHolds() {
		sum.Add(h.Amount)
	}
	if sum != a.report.Held {
		problem := fmt.Sprintf("the open holds add up to %s, but the log leaves %s held", sum, a.report.Held)
		return &Fault{Position: a.report.Position, Problem: problem}
	}
	return nil
}

// checkSum checks balances as of the report's position, with what is held then, against what is outstanding.
func (r *Report) checkSum(opening ledger.Money, balances [][]int64) *Fault {
	sum := r.Held
	sums, negatives := make([]ledger.Money, len(balances)), make([]int, len(balances))
	cores.Each(len(balances), func(book int) { sums[book], negatives[book] = sumOf(balances[book]) })
	for book, negative := range negatives {
		if negative >= 0 {
			account := ledger.Account{Processor: ledger.BookOwner(book), Index: uint32(negative)}
			return &Fault{Position: r.Position, Problem: fmt.Sprintf("account %s is overdrawn", account)}
		}
		sum = sum.Plus(sums[book])
	}
	if r.Outstanding = opening.Plus(r.Issued).Minus(r.Redeemed); sum != r.Outstanding {
		return &Fault{Position: r.Position, Problem: fmt.Sprintf("the balances add up to %s, but %s is outstanding", sum, r.Outstanding)}
	}
	return nil
}

// sumOf adds up balances, and returns -1, or else the index of the first that is negative.
func sumOf(balances []int64) (sum ledger.Money, negative int) {
	for index, balance := range balances {
		if balance = ledger.Available(balance); balance < 0 {
			return sum, index
		}
		sum = sum.Plus(ledger.MoneyOf(balance))
	}
	return sum, -1
}

func (a *auditor) finish() (*Report, error) {
	balances := a.state.AllBalances()
	if a.beyond != nil {
		balances = rewind(balances, a.beyond, a.report.Position)
		if fault := a.report.checkSum(a.opening(), balances); fault != nil {
			return nil, fault
		}
	}
	if err := a.exports.finish(balances, a.authorityNamed, a.State == "" && a.Checkpoints == ""); err != nil {
		return nil, err
	}
	if head := a.state.Head(); head != nil {
		a.report.Height, a.report.Epoch = head.Header.Height, head.Header.Epoch
	}
	a.report.Suspended, a.report.Embargoed = a.sanctions()
	for _, source := range a.Sources {
		a.report.Sources = append(a.report.Sources, source.String())
	}
	a.report.Net = a.net.settlement()
	if a.from != nil {
		a.report.From = &Start{a.from.Position, a.from.Height}
	}
	if err := a.conclude(balances); err != nil {
		return nil, err
	}
	return &a.report, a.report.repeatError()
}

// sanctions returns who is suspended at the report's position, and how many accounts are under an embargo.
// An entry does not say what it replaced, so inside a block this goes forward from the books before that block.
func (a *auditor) sanctions() (suspended []ledger.ProcessorID, embargoed int) {
	books := a.state.Books()
	if a.beyond != nil {
		books = a.before
	}
	amendments, accounts := len(books.Pending.Amendments), map[ledger.Account]bool{}
	for i := range books.Books {
		for _, index := range books.Books[i].Embargoed {
			accounts[ledger.Account{Processor: ledger.BookOwner(i), Index: index}] = true
		}
	}
	if a.beyond != nil {
		if len(a.beyond.Order) > 0 && a.report.Position >= a.beyond.Before() { // it is in force before the block's first entry
			amendments = len(books.Roster.Amendments) + len(a.beyond.Order)
		}
		a.beyond.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			switch {
			case l.Position > a.report.Position || l.Outcome != ledger.Posted:
			case l.Kind == ledger.Amend || l.Kind == ledger.Upgrade:
				amendments++
			case l.Kind == ledger.Embargo:
				accounts[l.To] = true
			case l.Kind == ledger.Lift:
				delete(accounts, l.To)
			}
		})
	}
	last := a.state.Books()
	roster := last.Pending.After(amendments)
	for i := range last.Books {
		if roster.Suspended(ledger.BookOwner(i)) {
			suspended = append(suspended, ledger.BookOwner(i))
		}
	}
	return suspended, len(accounts)
}

// rewind takes balances back to a position inside the last block. It spoils the state that they came from.
func rewind(balances [][]int64, b *proof.Block, position uint64) [][]int64 {
	opened := make([]int, len(balances))
	b.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
		if l.Position <= position {
			return
		}
		l.StoredChanges(func(a ledger.Account, amount int64) { balances[a.Processor.Book()][a.Index] -= amount })
		if l.Kind == ledger.Open && l.Outcome == ledger.Posted {
			opened[l.Processor.Book()]++
		}
	})
	for book := range balances {
		balances[book] = balances[book][:len(balances[book])-opened[book]]
	}
	return balances
}
