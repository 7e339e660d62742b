package audit

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// record does an auditor's own work on a block that the state has just executed, given the books as they were before it.
func (a *auditor) record(b *proof.Block, before *ledger.Books) error {
	last := b.Header.Position
	if a.Until != nil && last > *a.Until {
		last, a.beyond, a.before = *a.Until, b, before
	}
	netted := a.net.observe(&b.Header, a.report.Position, last)
	a.debits, a.uses = a.debits[:0], a.uses[:0]
	b.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
		if l.Position <= last {
			a.count(l, netted)
		}
	})
	if err := a.checkDebits(); err != nil {
		return err
	}
	if last > a.report.Position {
		a.report.Position, a.report.LogHash = last, LogHash(a.state.HeadHash(), last)
	}
	if err := errors.Join(a.exports.block(b, a.report.Position), a.keys.add(a.keys.salt.deal(a.uses))); err != nil {
		return fmt.Errorf("%w: %w", errOutput, err)
	}
	return nil
}

var errOutput = errors.New("cannot write")

func (a *auditor) count(l *ledger.Logged, netted bool) {
	if l.Kind != ledger.Generation && l.Kind != ledger.Lapse {
		a.uses = append(a.uses, useOf(l.Processor, l.Key, l.Position))
	}
	if l.From.Processor == ledger.Authority || l.To.Processor == ledger.Authority {
		a.authorityNamed = true
	}
	if l.Kind == ledger.Transfer {
		a.report.Transfers++
	}
	a.exports.entry(l)
	if l.Outcome.Succeeded() {
		a.countMoney(l, netted)
	}
	if a.Entry != nil {
		a.Entry(l)
	}
}

// countMoney adds up an entry that succeeded. The money that is held is summed from the log here, and not taken
// from the state, so that checkSum sets the one against the other.
func (a *auditor) countMoney(l *ledger.Logged, netted bool) {
	if l.Kind.Moves() {
		a.debits = append(a.debits, debit{l.From, l.Position})
	}
	if l.EndsHold() {
		a.report.Held = a.report.Held.Minus(ledger.MoneyOf(l.Hold.Amount))
	}
	switch {
	case l.Outcome == ledger.Held:
		a.report.Held.Add(l.Amount)
	case l.Kind == ledger.Transfer:
		a.countPayment(l.Position, l.From, l.To, l.Amount, netted)
	case l.Kind == ledger.Accept:
		a.countPayment(l.Position, l.Hold.From, l.Hold.To, l.Hold.Amount, netted)
	case l.Kind == ledger.Issue:
		a.report.Issued.Add(l.Amount)
	case l.Kind == ledger.Redeem:
		a.report.Redeemed.Add(l.Amount)
	}
}

func (a *auditor) countPayment(position uint64, from, to ledger.Account, amount int64, netted bool) {
	a.report.Posted++
	if netted {
		a.net.add(position, from.Processor, to.Processor, amount)
	}
}

// debit is a position at which an account paid.
type debit struct {
	ledger.Account
	position uint64
}

// checkDebits looks at the balance of each payer in the last block. It has a loop of its own so that
// the cache misses overlap: taken one at a time, they cost more than execution.
func (a *auditor) checkDebits() error {
	balances := a.state.AllBalances()
	for _, d := range a.debits {
		if balances[d.Processor.Book()][d.Index] < 0 {
			return &Fault{Position: d.position, Height: a.state.Height(), Problem: fmt.Sprintf("account %s is overdrawn", d.Account)}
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
	if err := a.checkSum(a.state.AllBalances()); err != nil {
		return err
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
func (a *auditor) checkSum(balances [][]int64) error {
	sum := a.report.Held
	for book, accounts := range balances {
		for index, balance := range accounts {
			if balance < 0 {
				account := ledger.Account{Processor: ledger.BookOwner(book), Index: uint32(index)}
				return &Fault{Position: a.report.Position, Problem: fmt.Sprintf("account %s is overdrawn", account)}
			}
			sum.Add(balance)
		}
	}
	outstanding := a.report.Issued.Minus(a.report.Redeemed)
	for _, p := range a.Genesis.Processors {
		outstanding = outstanding.Plus(p.Opening())
	}
	if a.report.Outstanding = outstanding; sum != outstanding {
		return &Fault{Position: a.report.Position, Problem: fmt.Sprintf("the balances add up to %s, but %s is outstanding", sum, outstanding)}
	}
	return nil
}

func (a *auditor) finish() (*Report, error) {
	balances := a.state.AllBalances()
	if a.beyond != nil {
		balances = rewind(balances, a.beyond, a.report.Position)
		if err := a.checkSum(balances); err != nil {
			return nil, err
		}
	}
	if err := a.exports.finish(balances, a.authorityNamed, a.State == ""); err != nil {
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
	return &a.report, a.repeatError()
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
		l.Changes(func(a ledger.Account, amount int64) { balances[a.Processor.Book()][a.Index] -= amount })
		if l.Kind == ledger.Open && l.Outcome == ledger.Posted {
			opened[l.Processor.Book()]++
		}
	})
	for book := range balances {
		balances[book] = balances[book][:len(balances[book])-opened[book]]
	}
	return balances
}
