package console

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestTheViewHasNoPassword(t *testing.T) {
	p := newPicture(testnet.New(testnet.Shape{Committees: 1}).Roster, []string{"http://ada:se@cret@127.0.0.1:1", "ada:secret@127.0.0.1:2"})
	p.report(0, nil, 0)
	p.report(1, nil, 0)
	if v := p.view(time.Now()); len(v.Laggards) != 2 || strings.Contains(fmt.Sprint(*v), "cret") {
		t.Errorf("the view is %+v", *v)
	}
}

func TestTheBarOfAnEpochIsFullAtItsLastRound(t *testing.T) {
	p := newPicture(testnet.New(testnet.Shape{Committees: 1, EpochRounds: 100}).Roster, nil)
	for rounds, want := range map[[2]uint64]float64{ // the epoch's first, and the last that is sealed
		{1, 50}: .5, {101, 90}: 0, {101, 100}: 0, {101, 200}: 1, {101, 210}: 1,
		{161, 180}: .5, {161, 200}: 1, // after a cut
	} {
		p.plan.FirstRound, p.grid.round = rounds[0], rounds[1]
		if got := p.view(time.Now()).Head.Progress; got != want {
			t.Errorf("at %v it is %v", rounds, got)
		}
	}
}

func TestOnePortThatOverstatesItsHeightStopsNoLookUp(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, BLS: true, Edit: func(g *ledger.Genesis) {
		for id := range g.Validators {
			g.Validators[id].Address = "127.0.0.1:1"
		}
	}})
	sealer := n.Sealer()
	head := sealer.Seal(sealer.Writer(0).Bundle(testnet.Transfer(1, "0:1", "1:2", 5)))
	c := &Console{reader: newReader(n.Trust(), n.Auditor), picture: newPicture(n.Roster, make([]string, 4))}
	t.Cleanup(c.reader.pool.Close)
	c.picture.addBlock(&node.Block{Height: head.Header.Height + 2}, time.Now())
	for i := range 3 {
		var honest node.Status
		honest.ID, honest.Height, honest.Voting = ledger.ValidatorID(i), head.Header.Height, true
		c.picture.report(i, &honest, c.picture.height)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	go func() {
		for pause(ctx, 20*time.Millisecond) {
			for _, id := range n.Roster.Fleet {
				c.reader.receive(id, &wire.Blocks{Request: c.reader.requests.Load(), Height: head.Header.Height, Blocks: []*proof.Block{head}})
			}
		}
	}()
	if _, _, err := c.lastBlock(ctx); err != nil {
		t.Error(err)
	}
}

func TestAPortPassesOnlyFromAValidatorThatHasLeft(t *testing.T) {
	p := newPicture(testnet.New(testnet.Shape{Committees: 1}).Roster, []string{"3=http://127.0.0.1:1"})
	for _, want := range []int{3, 2} {
		if p.report(0, &node.Status{ID: 2}, 0); p.targets[0].id != want {
			t.Errorf("the port is validator %d's, and not %d's", p.targets[0].id, want)
		}
		p.roster.Validators[3].Removed = true
	}
}
