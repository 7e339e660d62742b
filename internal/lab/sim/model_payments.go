package sim

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// standing is what an account has beside its available balance, from a height on.
type standing struct {
	height                    uint64
	held                      int64
	frozen, embargoed, closed bool
}

func (m *model) standingAt(account ledger.Account, height uint64) standing {
	for _, s := range slices.Backward(m.standings[account]) {
		if s.height <= height {
			return s
		}
	}
	return standing{}
}

func (m *model) add(account ledger.Account, height uint64, available, held int64) {
	m.set(account, height, m.balanceAt(account, height)+available)
	if held != 0 {
		m.restand(account, height).held += held
	}
}

// restand returns an account's standing from a height on, for the caller to change.
func (m *model) restand(account ledger.Account, height uint64) *standing {
	next := m.standingAt(account, height)
	next.height = height
	m.standings[account] = append(m.standings[account], next)
	return &m.standings[account][len(m.standings[account])-1]
}

// judge checks the outcome of an entry that concerns money. It waits for the last transfer of a chain.
func (m *model) judge(l *ledger.Logged, height uint64) {
	if l.Kind == ledger.Transfer {
		m.chain = append(m.chain, *l)
		if !l.Linked {
			m.judgeChain(height)
		}
		return
	}
	switch {
	case len(m.chain) > 0:
		m.w.fail("position %d breaks a chain", l.Position)
	case l.Kind == ledger.Accept || l.Kind == ledger.Refuse:
		m.expect(l, m.resolve(l, height))
	case l.Kind == ledger.Freeze || l.Kind == ledger.Unfreeze || l.Kind == ledger.Attest:
		m.expect(l, m.touch(l, height))
	case l.Kind == ledger.Embargo || l.Kind == ledger.Lift:
		m.expect(l, m.embargo(l, height))
	case l.Kind == ledger.Issue:
		m.expect(l, m.issue(l, height))
	case l.Kind == ledger.Permit:
		m.expect(l, m.permit(l, height))
	case l.Kind == ledger.Close:
		m.expect(l, m.close(l.From, height))
	case l.Kind == ledger.Reopen:
		m.expect(l, m.reopen(l.From, height))
	case (l.Kind == ledger.Amend || l.Kind == ledger.Upgrade) && l.Outcome == ledger.Posted:
		m.amend(l.Body)
	}
}

func (m *model) expect(l *ledger.Logged, want ledger.Outcome) {
	if l.Outcome != want {
		m.w.fail("position %d has outcome %s, but replay gives %s", l.Position, l.Outcome, want)
	}
	if l.Kind != ledger.Transfer || !l.Plain() {
		m.w.result.Events[l.Kind.String()+" "+want.String()]++
	}
}

// judgeChain takes a single transfer for a chain of one.
func (m *model) judgeChain(height uint64) {
	chain := m.chain
	m.chain = m.chain[:0]
	permits := maps.Clone(m.permits)
	for i := range chain {
		outcome := m.outcomeOf(&chain[i], height)
		if outcome == ledger.Posted || outcome == ledger.Held {
			m.pay(&chain[i], height, 1)
			continue
		}
		m.expect(&chain[i], outcome)
		m.permits = permits
		for j := range chain {
			if j < i {
				m.pay(&chain[j], height, -1)
			}
			if j != i {
				m.expect(&chain[j], ledger.LinkedFailed)
			}
		}
		return
	}
	for i := range chain {
		if chain[i].HoldUntil == 0 {
			m.expect(&chain[i], ledger.Posted)
		} else {
			m.expect(&chain[i], ledger.Held)
		}
	}
}

func (m *model) outcomeOf(l *ledger.Logged, height uint64) ledger.Outcome {
	from, to := m.balanceAt(l.From, height), m.balanceAt(l.To, height)
	switch {
	case l.Deadline != 0 && m.now > l.Deadline:
		return ledger.Expired
	case from < 0 || to < 0:
		return ledger.UnknownAccount
	case l.Returns >= l.Position:
		return ledger.Invalid
	case l.From == l.To:
		return ledger.SameAccount
	case l.HoldUntil != 0 && m.now >= l.HoldUntil:
		return ledger.Expired
	case m.suspended[l.From.Processor] && l.To != treasury || m.suspended[l.To.Processor]:
		return ledger.Suspended
	case m.standingAt(l.From, height).closed || m.standingAt(l.To, height).closed:
		return ledger.AccountClosed
	case !m.letsOut(l, height):
		return ledger.AccountFrozen
	case exceeds(l.Amount, m.limits[l.Processor].LargestPayment):
		return ledger.OverPaymentLimit
	case m.overDaily(l):
		return ledger.OverDailyLimit
	case from < l.Amount:
		return ledger.InsufficientFunds
	case l.HoldUntil == 0:
		return ledger.Posted
	}
	quota := m.w.founding.Genesis.Quota
	free, taken := int(quota.OpenHolds), 0
	for _, h := range m.holds {
		if h.From.Processor == l.From.Processor {
			free--
			if h.To.Processor == l.To.Processor {
				taken++
			}
		}
	}
	if taken >= free || l.HoldUntil-m.now > int64(quota.HoldSeconds)*1e9 {
		return ledger.OverQuota
	}
	return ledger.Held
}

// pay carries out a transfer if sign is 1, and takes it back if sign is -1.
func (m *model) pay(l *ledger.Logged, height uint64, sign int64) {
	if m.count(l, sign); sign > 0 {
		m.usePermits(l.From)
	}
	if l.HoldUntil == 0 {
		m.add(l.From, height, -sign*l.Amount, 0)
		m.add(l.To, height, sign*l.Amount, 0)
		return
	}
	m.add(l.From, height, -sign*l.Amount, sign*l.Amount)
	m.holds[l.Position] = ledger.Hold{Position: l.Position, From: l.From, To: l.To, Amount: l.Amount, Until: l.HoldUntil}
	if sign < 0 {
		delete(m.holds, l.Position)
	}
}

func (m *model) resolve(l *ledger.Logged, height uint64) ledger.Outcome {
	h, open := m.holds[l.Resolves]
	overrules := l.Processor == ledger.Authority && l.Kind == ledger.Refuse && (m.suspended[h.From.Processor] || m.standingAt(h.From, height).embargoed)
	switch {
	case !open || h.To.Processor != l.Processor && !overrules || m.now >= h.Until:
		return ledger.UnknownHold
	case l.Amount > h.Amount:
		return ledger.Invalid
	case l.Kind == ledger.Accept && m.suspended[l.Processor]:
		return ledger.Suspended
	case l.Kind == ledger.Accept:
		m.end(h, cmp.Or(l.Amount, h.Amount), height)
		return ledger.Posted
	case h.To.Processor != l.Processor:
		m.w.result.Events["hold refused by the authority"]++
	}
	m.end(h, 0, height)
	return ledger.Released
}

// end pays so much of a hold and gives back the rest, as the doing of the last entry.
func (m *model) end(h ledger.Hold, paid int64, height uint64) {
	delete(m.holds, h.Position)
	m.add(h.From, height, h.Amount-paid, -h.Amount)
	m.add(h.To, height, paid, 0)
	m.entries[len(m.entries)-1].ended = h
}

func (m *model) touch(l *ledger.Logged, height uint64) ledger.Outcome {
	available, now := m.balanceAt(l.From, height), m.standingAt(l.From, height)
	switch {
	case available < 0:
		return ledger.UnknownAccount
	case l.Kind != ledger.Attest && now.closed:
		return ledger.AccountClosed
	case l.Kind != ledger.Attest:
		m.restand(l.From, height).frozen = l.Kind == ledger.Freeze
		delete(m.permits, grantor{l.From, l.Processor})
	case l.Balance != ledger.Balance{Available: available, Held: now.held, Frozen: now.frozen || now.embargoed}:
		m.w.fail("position %d attests %+v, but replay gives %d and %+v", l.Position, l.Balance, available, now)
	}
	return ledger.Posted
}

func (m *model) embargo(l *ledger.Logged, height uint64) ledger.Outcome {
	switch {
	case l.Processor != ledger.Authority:
		return ledger.Unauthorized
	case m.balanceAt(l.To, height) < 0:
		return ledger.UnknownAccount
	case m.standingAt(l.To, height).closed:
		return ledger.AccountClosed
	}
	m.restand(l.To, height).embargoed = l.Kind == ledger.Embargo
	delete(m.permits, grantor{l.To, l.Processor})
	return ledger.Posted
}

// amend takes in the parts of a posted amendment that are in force at once.
func (m *model) amend(body []byte) {
	var a ledger.Amendment
	if err := canon.Decode(body, &a); err != nil {
		m.w.fail("position %d posts no amendment: %v", m.position, err)
	}
	for _, s := range a.Suspensions {
		m.suspended[s.Processor] = s.Suspended
	}
	for _, change := range a.Limits {
		m.limits[change.Processor] = change.Limits
	}
	for _, k := range a.ProcessorKeys {
		m.voided[k.Processor] = m.generations[k.Processor]
		m.w.result.Events["processor's key replaced"]++
	}
}

// totalsAt adds up the balances and the holds of a founding processor.
func (m *model) totalsAt(p ledger.ProcessorID, height uint64) (total, held int64) {
	founder := m.w.founding.Genesis.Processors[p]
	total = int64(founder.Accounts) * founder.OpeningBalance
	for _, account := range m.accounts {
		if account.Processor == p {
			total += max(m.balanceAt(account, height), 0) - max(m.balanceAt(account, 0), 0)
			held += m.standingAt(account, height).held
		}
	}
	return total, held
}

func (m *model) checkTips(block *proof.Block) {
	for p := range ledger.ProcessorID(len(m.w.founding.Genesis.Processors)) {
		tip := &block.Tips[p.Book()]
		if total, held := m.totalsAt(p, block.Header.Height); tip.Total != ledger.MoneyOf(total) || tip.Held != ledger.MoneyOf(held) {
			m.w.fail("block %d gives processor %d %v and %v held, but replay gives %d and %d", block.Header.Height, p, tip.Total, tip.Held, total, held)
		}
	}
}

// holdsAt returns the holds from or to a processor that began after one position, and were still open at another.
func (m *model) holdsAt(p ledger.ProcessorID, after, position uint64) (open []ledger.Hold) {
	for _, e := range m.entries[min(after, position):position] {
		if t := e.entry; e.outcome == ledger.Held && e.concerns(p) {
			open = append(open, ledger.Hold{Position: e.position, From: t.From, To: t.To, Amount: t.Amount, Until: t.HoldUntil})
		}
		open = slices.DeleteFunc(open, func(h ledger.Hold) bool { return h == e.ended })
	}
	return open
}

// lapse ends a block. No run has as many holds as would have to wait for the next.
func (m *model) lapse(block *proof.Block) {
	if len(m.chain) > 0 {
		m.w.fail("block %d ends in the middle of a chain", block.Header.Height)
	}
	var due []ledger.Hold
	for _, position := range slices.Sorted(maps.Keys(m.holds)) {
		if m.holds[position].Until <= m.now {
			due = append(due, m.holds[position])
		}
	}
	if !slices.Equal(block.Lapses, due) {
		m.w.fail("in block %d the holds %v lapse, but replay gives %v", block.Header.Height, block.Lapses, due)
	}
	for _, h := range due {
		m.position++
		m.entries = append(m.entries, placed{
			position: m.position, time: m.now, outcome: ledger.Lapsed, processor: h.From.Processor,
			entry: ledger.Entry{Kind: ledger.Lapse, Resolves: h.Position},
		})
		m.end(h, 0, block.Header.Height)
		m.w.result.Events["hold lapsed"]++
	}
}

// concerns reports whether a processor must be told of the entry.
func (p *placed) concerns(processor ledger.ProcessorID) bool {
	paid := (p.entry.Kind == ledger.Transfer || p.entry.Kind == ledger.Issue) && (p.outcome == ledger.Posted || p.outcome == ledger.Held)
	embargo := (p.entry.Kind == ledger.Embargo || p.entry.Kind == ledger.Lift) && p.outcome == ledger.Posted
	party := p.ended.Position != 0 && (p.ended.From.Processor == processor || p.ended.To.Processor == processor)
	permit := p.entry.Kind == ledger.Permit && p.outcome == ledger.Posted && p.entry.From.Processor == processor
	return p.processor == processor || (paid || embargo) && p.entry.To.Processor == processor || party || permit
}
