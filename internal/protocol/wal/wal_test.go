package wal

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func vote(committee uint16, term, sequence uint64, view uint32) proof.Statement {
	return proof.Statement{Instance: proof.Instance{Committee: committee, Term: term}, View: view, Sequence: sequence}
}

func sealed(height, epoch, round uint64) *Sealed {
	return &Sealed{&proof.Block{Sealed: proof.Sealed{Header: proof.Header{Height: height, Epoch: epoch, Round: round}}}}
}

// A vote that is forgotten too soon can be contradicted, so each record is tried on both sides of the line.
func TestWhatASealSettles(t *testing.T) {
	const height, epoch, round = 10, 3, 50
	candidate := func(height uint64) Record { return &Candidate{wire.Candidate{Header: proof.Header{Height: height}}} }
	batch := func(epoch, round uint64) Record { return &Batch{Batch: &ledger.Batch{Epoch: epoch, Round: round}} }
	settled := []Record{candidate(height), batch(epoch, round), batch(epoch-1, round+1), &Entered{vote(1, epoch-1, 0, 2)}, &Entered{vote(proof.Fleet, height, 0, 2)}}
	kept := []Record{candidate(height + 1), batch(epoch, round+1), batch(epoch+1, round+1), &Entered{vote(1, epoch, 0, 2)}, &Entered{vote(proof.Fleet, height+1, 0, 2)}}
	for _, s := range []proof.Statement{vote(1, epoch, round, 0), vote(1, epoch-1, round+1, 0), vote(proof.Fleet, height, height, 9)} {
		settled = append(settled, &Accepted{s}, &Prepared{proof.Certificate{Statement: s}})
	}
	for _, s := range []proof.Statement{vote(1, epoch, round+1, 0), vote(1, epoch+1, round+1, 0), vote(proof.Fleet, height+1, height+1, 0)} {
		kept = append(kept, &Accepted{s}, &Prepared{proof.Certificate{Statement: s}})
	}
	var live Live
	for _, r := range slices.Concat(settled, kept, []Record{sealed(height, epoch, round), sealed(height-1, epoch+5, round+5)}) {
		live.Apply(r)
	}
	if !slices.Equal(live.Records, kept) || live.Height != height {
		t.Errorf("at height %d, kept %d records, want %d", live.Height, len(live.Records), len(kept))
	}
}

func TestOnlyAFloorRestoresTrust(t *testing.T) {
	var live Live
	for i, step := range []struct {
		Record
		trusted bool
	}{{sealed(1, 0, 1), false}, {&Floor{}, true}, {sealed(2, 0, 2), true}, {&Lost{}, false}, {sealed(3, 0, 3), false}, {&Floor{Height: 5}, true}} {
		if live.Apply(step.Record); (live.Floor != nil) != step.trusted {
			t.Fatalf("after record %d the floor is %v", i, live.Floor)
		}
	}
}

func TestPromisesKeepToTheirInstance(t *testing.T) {
	var live Live
	mine := vote(1, 4, 7, 2)
	for _, s := range []proof.Statement{vote(2, 4, 7, 8), mine, vote(1, 5, 7, 8), vote(proof.Fleet, 4, 4, 8)} {
		live.Records = append(live.Records, &Accepted{s}, &Prepared{proof.Certificate{Statement: s}}, &Entered{s})
	}
	live.Apply(&Entered{vote(1, 4, 0, 1)})
	want := pbft.Promises{View: 2, Accepted: []proof.Statement{mine}, Prepared: []*proof.Certificate{{Statement: mine}}}
	if got := live.Promises(mine.Instance); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
}

func FuzzRecords(f *testing.F) {
	s := testnet.New(testnet.Shape{}).Sealer()
	b := s.Seal(s.Traffic(1).Mixed(4, 3)...)
	for _, r := range []Record{
		&Floor{}, &Accepted{b.Seal.Statement}, &Prepared{b.Seal}, &Batch{Batch: b.Slots[0].Batch}, &Sealed{b},
		&Candidate{wire.Candidate{Header: b.Header, Closings: b.Closings(), Parent: b.Parent, Endorsement: b.Endorsement}},
	} {
		f.Add(canon.Encode(r))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var live Live
		for _, r := range []Record{new(Floor), new(Lost), new(Accepted), new(Prepared), new(Entered), new(Candidate), new(Batch), new(Sealed)} {
			if testnet.CheckDecoding(t, data, r) {
				live.Apply(r)
			}
		}
		live.Apply(&Sealed{b})
	})
}

// A promise that is forgotten can be broken after a restart.
func TestOnlyAHigherViewOfTheSameInstanceReplacesAPromise(t *testing.T) {
	summoned := func(s proof.Statement) Record { return &Summoned{proof.Certificate{Statement: s}} }
	replaced := []Record{&Entered{vote(1, 4, 0, 2)}, summoned(vote(1, 4, 0, 2))}
	kept := []Record{
		&Accepted{vote(1, 4, 7, 2)}, &Entered{vote(1, 5, 0, 1)}, &Entered{vote(2, 4, 0, 1)}, summoned(vote(1, 5, 0, 1)),
		&Entered{vote(1, 4, 0, 5)}, summoned(vote(1, 4, 0, 5)), &Entered{vote(1, 4, 0, 3)},
	}
	var live Live
	for _, r := range slices.Concat(replaced, kept) {
		live.Apply(r)
	}
	if !slices.Equal(live.Records, kept) {
		t.Errorf("kept %d records, want %d", len(live.Records), len(kept))
	}
}
