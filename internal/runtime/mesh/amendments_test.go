package mesh

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// amended adds amendments of about 60 KB, each of which adds an auditor and removes it a hundred times.
func (f *fixture) amended(roster *ledger.Roster, count int, letter string) *ledger.Roster {
	auditor := ledger.Party{Name: strings.Repeat(letter, 255), Key: keys.FromSeed([32]byte{1}).Public()}
	for range count {
		a := &ledger.Amendment{Auditors: slices.Repeat([]ledger.Party{auditor}, 200)}
		f.Approve(roster, ledger.KeyOf(1), a)
		next, err := roster.Amend(f.Scheme, a)
		must(f.t, err)
		roster = next
	}
	return roster
}

func (f *fixture) startAt(id ledger.ValidatorID, roster *ledger.Roster) (*Mesh, *ears) {
	m, e := f.start(id)
	m.SetBooks(ledger.NewBooks(roster))
	return m, e
}

func (e *ears) expectWhole(sent wire.Message) wire.Peer {
	e.t.Helper()
	d := e.next()
	if !bytes.Equal(wire.Append(nil, d.message), wire.Append(nil, sent)) {
		e.t.Fatalf("a %s came in place of the %s that was sent", wire.Name(d.message), wire.Name(sent))
	}
	return d.from
}

func amendmentBytes(m *Mesh) uint64 { return m.Stats().Traffic[Flow{"Amendments", In}].Bytes }

func TestALongHistoryIsSentOnceAndOnlyWhereItIsLacking(t *testing.T) {
	f := newFixture(t)
	most := f.amended(f.Roster, 20, "x")
	all := f.amended(most, 2, "x")
	sender, asked := f.startAt(0, all)
	for id, c := range map[ledger.ValidatorID]struct {
		has         *ledger.Roster
		least, most uint64
	}{
		1: {f.Roster, 1200 << 10, 1400 << 10}, 2: {most, 100 << 10, 150 << 10}, 3: {all, 0, 0}, 4: {f.amended(all, 1, "x"), 0, 0},
	} {
		receiver, heard := f.startAt(id, c.has)
		for range 2 { // the second connection begins with what the first has brought
			receiver.Send(to(0, note(1)))
			asked.expect(1)
			for _, m := range []wire.Message{
				&wire.Status{Amendments: most.Amendments}, &wire.Status{Amendments: all.Amendments},
				&wire.Holdings{Request: 7, Amendments: all.Amendments},
			} {
				sender.Send(to(id, m))
				heard.expectWhole(m)
			}
			receiver.drop(wire.ToValidator(0))
			heard.awaitLink(wire.ToValidator(0), false)
			asked.awaitLink(wire.ToValidator(id), false)
		}
		if got := amendmentBytes(receiver); got < c.least || got > c.most {
			t.Errorf("validator %d, with %d amendments, was sent %d bytes of them", id, len(c.has.Amendments), got)
		}
	}
}

func TestEveryAnswerReachesAClientWhateverItsHistory(t *testing.T) {
	f := newFixture(t)
	history := f.amended(f.Roster, 5, "x").Amendments
	sealer := f.Sealer()
	block := sealer.Seal(sealer.Traffic(1).Transfers(1, 1)...)
	receipt, err := proof.NewProver(block).Receipt(block.Header.Position, nil)
	must(t, err)
	receipt.Proof.Amendments = history

	sender, asked := f.start(0)
	client, heard := f.pool(f.Roster, f.Auditor, nil)
	client.Send(note(1), 0)
	peer := asked.expect(1)
	for _, m := range []wire.Message{
		&wire.Routes{Amendments: history, Schedule: sealer.State.Epoch().Schedule}, &wire.Receipt{Receipt: receipt},
		&wire.Manifest{Manifest: &chain.Manifest{Amendments: history, Epoch: sealer.State.Epoch()}},
	} {
		must(t, sender.Stream(context.Background(), peer, m))
		heard.expectWhole(m)
		if size := sender.Stats().Traffic[Flow{wire.Name(m), Out}].Bytes; size > wire.ShortHistory {
			t.Errorf("the frame of a %s had %d bytes", wire.Name(m), size)
		}
	}
}

func TestFalsePiecesEndTheConnection(t *testing.T) {
	f := newFixture(t)
	logged := f.amended(f.Roster, 1, "x")
	later := f.amended(logged, 1, "x").Amendments[1:]
	unapproved := *later[0]
	unapproved.Approvals = nil
	m, _ := f.startAt(0, logged)
	for i, messages := range [][]wire.Message{
		{&wire.Amendments{Skipped: 1, Piece: []*ledger.Amendment{&unapproved}}},
		{&wire.Amendments{Piece: f.amended(f.Roster, 1, "y").Amendments}},
		{&wire.Amendments{Skipped: 1, Piece: later}, &wire.Amendments{Skipped: 1, Piece: later}},
		{&wire.Amendments{Skipped: 1 << 31}},
		{&wire.Abridged{Frame: wire.Append(nil, &wire.Abridged{})}},
		{&wire.Abridged{}},
	} {
		c := f.raw(f.Identities[1+i])
		for _, message := range messages {
			_, err := c.tls.Write(encode(message))
			must(t, err)
		}
		eventually(t, "the liar to be shunned", func() bool { return m.Stats().Shunned == uint64(i+1) })
	}
}
