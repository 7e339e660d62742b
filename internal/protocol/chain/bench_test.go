package chain_test

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

var fullSize = testnet.Shape{
	Committees: 32, Size: 30, Operators: 60, Processors: 60, Accounts: 2_500_000, EpochRounds: 1 << 16, Protocol: ledger.LatestProtocol,
}

// BenchmarkTransfer gives what one transfer costs a validator, between random accounts out of 150 million,
// for bundles of several lengths. It leaves out votes, sockets and disks.
func BenchmarkTransfer(b *testing.B) {
	s := testnet.New(fullSize).Sealer()
	state, traffic := chain.New(s.Network.Roster, s.Network.Scheme), s.Traffic(1)
	for _, block := range s.Blocks {
		if _, err := state.Replay(block); err != nil {
			b.Fatal(err)
		}
	}
	for _, each := range []int{1, 16, 160, 2000} {
		b.Run(fmt.Sprint(each, "-in-a-bundle"), func(b *testing.B) {
			bundles := min(2000, 40_000/each)
			var spent [3]float64
			var bytes int
			for b.Loop() {
				b.StopTimer()
				data := canon.Encode(s.Seal(traffic.Transfers(bundles, each)...))
				s.Blocks, bytes = nil, bytes+len(data)
				b.StartTimer()
				for i, step := range steps(state, data) {
					began := b.Elapsed()
					if err := step(); err != nil {
						b.Fatal(err)
					}
					spent[i] += float64(b.Elapsed() - began)
				}
			}
			transfers := float64(b.N * bundles * each)
			for i, name := range []string{"decode", "signatures", "execute"} {
				b.ReportMetric(spent[i]/transfers, name+"-ns/transfer")
			}
			b.ReportMetric(float64(bytes)/transfers, "bytes/transfer")
		})
	}
}

func steps(state *chain.State, data []byte) []func() error {
	var block proof.Block
	return []func() error{
		func() error { return canon.Decode(data, &block) },
		func() error {
			for i := range block.Slots { // batch by batch, as they arrive
				ledger.CheckSignatures(state.Roster().Network, block.Slots[i].Bundles())
			}
			return nil
		},
		func() error {
			_, err := state.Replay(&block)
			return err
		},
	}
}

// BenchmarkPayment gives what one payment costs a voting validator, as a plain transfer or as a hold with its
// acceptance. A limited one is a transfer whose processor has both limits. An instant one also has a linked claim and a memo. It decodes the batches, checks their signatures, executes them ahead of the header, commits, and encodes
// the results for its disk. If the guess is wrong, it also takes all of that work back and executes it again.
// A validator that some processor follows must also cut the block's credits, which is counted apart. So is, again, what is left to do once the draft has come.
// Blocks have a tenth of a second of 200,000 payments a second, and about 80,000 holds are open.
func BenchmarkPayment(b *testing.B) {
	for _, form := range []string{"transfer", "limited", "hold", "hold-with-terms", "instant"} {
		s := testnet.New(fullSize).Sealer()
		payers := &payers{sealer: s, traffic: s.Traffic(1), random: rand.New(rand.NewPCG(1, 1)), form: form}
		state := chain.New(s.Network.Roster, s.Network.Scheme)
		if form == "limited" {
			payers.form = "transfer"
			var a ledger.Amendment
			for p := range ledger.ProcessorID(60) {
				a.Limits = append(a.Limits, ledger.LimitChange{Processor: p, Limits: ledger.Limits{LargestPayment: 1 << 40, DailyOutflow: 1 << 60}})
			}
			if s.Seal(s.Writer(0).Bundle(s.Network.Approve(s.Network.Roster, payers.traffic.Key(), &a))); s.State.Books().Pending.Limits(0) == (ledger.Limits{}) {
				b.Fatal("no limits are set")
			}
		}
		for range 2 * answerDelay {
			payers.seal()
		}
		for _, block := range s.Blocks {
			if _, err := state.Replay(block); err != nil {
				b.Fatal(err)
			}
		}
		for _, guess := range []string{"right", "wrong"} {
			b.Run(form+"/guess-"+guess, func(b *testing.B) {
				var disk []byte
				var voting, drafted, serving time.Duration
				for b.Loop() {
					b.StopTimer()
					block := payers.seal()
					var sent [][]byte
					for i := range block.Slots {
						sent = append(sent, canon.Encode(block.Slots[i].Batch))
					}
					s.Blocks = nil
					b.StartTimer()
					began := cpuTime(b)
					done, afterDraft := vote(b, state, block, sent, guess == "wrong")
					disk = disk[:0]
					for _, slot := range done.Block.Slots {
						disk = canon.Append(disk, canon.Func(func(c *canon.Codec) { canon.Values(c, &slot.Results, ledger.MaxBundles) }))
					}
					voted := cpuTime(b)
					done.Prover()().Update(0, true)
					voting, drafted, serving = voting+voted-began, drafted+afterDraft, serving+cpuTime(b)-voted
				}
				b.ReportMetric(float64(voting)/float64(b.N*blockPayments), "vote-ns/payment")
				b.ReportMetric(float64(drafted)/float64(b.N*blockPayments), "after-draft-ns/payment")
				b.ReportMetric(float64(serving)/float64(b.N*blockPayments), "serve-ns/payment")
			})
		}
	}
}

// cpuTime is the whole process's, with its garbage collector. Unlike the clock's, it does not grow on a busy machine.
func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func vote(b *testing.B, state *chain.State, block *proof.Block, sent [][]byte, wrong bool) (done chain.Committed, afterDraft time.Duration) {
	batches := make([]*ledger.Batch, len(sent))
	for i, data := range sent {
		batches[i] = new(ledger.Batch)
		if err := canon.Decode(data, batches[i]); err != nil {
			b.Fatal(err)
		}
		ledger.CheckSignatures(state.Roster().Network, batches[i].Bundles)
		state.Anticipate(batches[i])
		if wrong {
			batches[i] = new(*batches[i]) // to the state, that is another batch
		}
	}
	began := cpuTime(b)
	open, err := state.Execute(block.Header, block.Closings(), batches)
	if err != nil || open.Header != block.Header {
		b.Fatal("another header: ", err)
	}
	afterDraft = cpuTime(b) - began
	state.GoAhead()
	return state.Commit(block.Seal, block.Endorsement), afterDraft
}

const (
	blockPayments = 60 * 2 * 160 // two bundles of each processor
	answerDelay   = 4            // blocks
)

// payers pay in one form, and accept the holds of some blocks before. As a writer does, they bundle both together.
type payers struct {
	sealer  *testnet.Sealer
	traffic *testnet.Traffic
	random  *rand.Rand
	form    string
	offers  [answerDelay][60][]uint64 // by block and payee
}

func (p *payers) seal() *proof.Block {
	offers, now := &p.offers[p.sealer.State.Height()%answerDelay], p.sealer.State.Time()
	var bundles []*ledger.Bundle
	for payer := range ledger.ProcessorID(60) {
		for half := range 2 {
			var entries []ledger.Entry
			for range blockPayments / 120 {
				if p.form == "instant" {
					entries = append(entries, ledger.Entry{Kind: ledger.Claim, Key: p.traffic.Key(), Linked: true})
				}
				entries = append(entries, p.payment(payer, now))
			}
			own := offers[payer]
			for _, position := range own[half*len(own)/2 : (half+1)*len(own)/2] {
				entries = append(entries, ledger.Entry{Kind: ledger.Accept, Key: p.traffic.Key(), Resolves: position})
			}
			bundles = append(bundles, p.traffic.Writer(payer).Bundle(entries...))
		}
		offers[payer] = offers[payer][:0]
	}
	block := p.sealer.Seal(bundles...)
	block.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
		if l.Outcome == ledger.Held {
			offers[l.To.Processor] = append(offers[l.To.Processor], l.Position)
		} else if l.Outcome != ledger.Posted && l.Outcome != ledger.SameAccount && l.Outcome != ledger.InsufficientFunds && l.Outcome != ledger.LinkedFailed {
			panic(l.Outcome)
		}
	})
	return block
}

func (p *payers) payment(payer ledger.ProcessorID, now int64) ledger.Entry {
	e := ledger.Entry{
		Key: p.traffic.Key(), From: ledger.Account{Processor: payer, Index: p.random.Uint32N(2_500_000)},
		To: ledger.Account{Processor: ledger.ProcessorID(p.random.IntN(60)), Index: p.random.Uint32N(2_500_000)}, Amount: 1 + p.random.Int64N(10),
	}
	if p.form != "transfer" {
		e.HoldUntil = now + int64(20*time.Second)
	}
	if p.form == "instant" {
		e.Memo = ledger.Memo(make([]byte, 350))
	}
	if p.form == "hold-with-terms" || p.form == "instant" {
		e.Deadline, e.Reference = now+int64(10*time.Second), hex.EncodeToString(e.Key[:])
	}
	return e
}
