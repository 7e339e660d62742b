package sim

import (
	"slices"
	"sort"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// model replays the log in the plainest way, sharing no logic with package ledger.
type model struct {
	w        *world
	position uint64
	entries  []placed
	accounts []ledger.Account // all that the log has touched
	history  map[ledger.Account][]balance
	profiles map[ledger.Account][]byte // of every account that the log has opened
	offered  map[ownKey][]ledger.Entry // what applications have asked for
	logged   map[ownKey]placed
	bundles  map[ledger.BundleID]uint64 // the height of each that is logged

	now         int64 // the time of the last header
	holds       map[uint64]ledger.Hold
	standings   map[ledger.Account][]standing
	suspended   map[ledger.ProcessorID]bool
	generations map[ledger.ProcessorID]uint64 // of each processor's last bundle
	voided      map[ledger.ProcessorID]uint64 // the last generation that an amendment has ended
	chain       []ledger.Logged               // transfers that wait for the last of their chain

	limits  map[ledger.ProcessorID]ledger.Limits
	used    map[allowance]int64
	permits map[grantor]permitted
}

type ownKey struct {
	processor ledger.ProcessorID
	key       ledger.Key
}

type placed struct {
	position  uint64
	outcome   ledger.Outcome
	entry     ledger.Entry
	committee uint16
	processor ledger.ProcessorID
	opened    uint32
	time      int64
	ended     ledger.Hold // that the entry accepted or refused, or that lapsed
}

func (p *placed) matches(e *ledger.Entry, outcome ledger.Outcome) bool {
	return p.entry.Equal(e) && p.outcome == outcome
}

// balance is an amount that holds from a height on.
type balance struct {
	height uint64
	amount int64
}

func newModel(w *world) *model {
	return &model{
		w: w, history: map[ledger.Account][]balance{}, offered: map[ownKey][]ledger.Entry{},
		logged: map[ownKey]placed{}, bundles: map[ledger.BundleID]uint64{}, profiles: map[ledger.Account][]byte{},
		holds: map[uint64]ledger.Hold{}, standings: map[ledger.Account][]standing{},
		suspended: map[ledger.ProcessorID]bool{}, voided: map[ledger.ProcessorID]uint64{}, generations: map[ledger.ProcessorID]uint64{},
		limits: map[ledger.ProcessorID]ledger.Limits{}, used: map[allowance]int64{}, permits: map[grantor]permitted{},
	}
}

// balanceAt returns -1 for an account that does not exist.
func (m *model) balanceAt(account ledger.Account, height uint64) int64 {
	history := m.history[account]
	if i := sort.Search(len(history), func(i int) bool { return history[i].height > height }); i > 0 {
		return history[i-1].amount
	}
	if founders := m.w.founding.Genesis.Processors; int(account.Processor) < len(founders) && account.Index < founders[account.Processor].Accounts {
		return founders[account.Processor].OpeningBalance
	}
	if account == treasury {
		return 0
	}
	return -1
}

func (m *model) set(account ledger.Account, height uint64, amount int64) {
	if m.history[account] == nil {
		m.accounts = append(m.accounts, account)
	}
	m.history[account] = append(m.history[account], balance{height, amount})
}

func (m *model) apply(block *proof.Block) {
	height := block.Header.Height
	m.now = block.Header.Time
	for _, slot := range block.Slots {
		for i, bundle := range slot.Bundles() {
			result := &slot.Results[i]
			if result.Skip != ledger.NotSkipped {
				m.w.result.Events["bundle skipped as "+result.Skip.String()]++
				continue
			}
			if _, again := m.bundles[bundle.ID]; again {
				m.w.fail("bundle %v is in the log twice", bundle.ID)
			}
			if bundle.ID.Generation <= m.voided[bundle.ID.Processor] {
				m.w.fail("bundle %v is logged after its processor's key was replaced", bundle.ID)
			}
			m.bundles[bundle.ID], m.generations[bundle.ID.Processor] = height, bundle.ID.Generation
			result.Each(bundle, func(l *ledger.Logged) { m.execute(bundle.ID.Processor, l, slot.Committee, height) })
		}
	}
	m.lapse(block)
	m.checkTips(block)
	if block.Header.Position != m.position {
		m.w.fail("header %d says position %d, but the log has %d entries", height, block.Header.Position, m.position)
	}
}

func (m *model) execute(p ledger.ProcessorID, l *ledger.Logged, committee uint16, height uint64) {
	if m.position++; l.Position != m.position {
		m.w.fail("entry %d of the log has position %d", m.position, l.Position)
	}
	here := placed{l.Position, l.Outcome, l.Entry, committee, p, l.Opened, m.now, ledger.Hold{}}
	m.entries = append(m.entries, here)
	if l.Kind == ledger.Generation {
		return
	}
	key := ownKey{p, l.Key}
	if !slices.ContainsFunc(m.offered[key], func(e ledger.Entry) bool { return e.Equal(&l.Entry) }) {
		m.w.fail("position %d holds an entry that processor %d never asked for", l.Position, p)
	}
	if first, again := m.logged[key]; again {
		m.w.fail("key %s of processor %d is in the log twice, at %d and %d", l.Key, p, first.position, l.Position)
	}
	m.logged[key] = here
	if l.Kind == ledger.Open {
		m.open(p, l, height)
	}
	m.judge(l, height)
}

// offer records that an application wants an entry logged.
func (m *model) offer(p ledger.ProcessorID, e ledger.Entry) {
	m.offered[ownKey{p, e.Key}] = append(m.offered[ownKey{p, e.Key}], e)
}

// transfer makes up and offers a transfer.
func (w *world) transfer(p ledger.ProcessorID) ledger.Entry {
	e := w.randomTransfer(p)
	w.referee.model.offer(p, e)
	return e
}

// randomTransfer keeps accounts few and amounts large, so that order matters.
func (w *world) randomTransfer(p ledger.ProcessorID) ledger.Entry {
	processors := w.founding.Genesis.Processors
	index := func() uint32 { // a few at each end, and one that does not exist
		return [...]uint32{0, 1, 2, processors[p].Accounts - 1, processors[p].Accounts / 2, processors[p].Accounts}[w.random.IntN(26)/5]
	}
	return ledger.Entry{
		Key: w.transferKey(), From: ledger.Account{Processor: p, Index: index()},
		To:     ledger.Account{Processor: ledger.ProcessorID(w.random.IntN(len(processors))), Index: index()},
		Amount: 1 + w.random.Int64N(processors[p].OpeningBalance),
	}
}
