package writer

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// prunedLogs returns two logs, with an index of each that is older than the horizon. The first has pruned the blocks of both.
func prunedLogs(t *testing.T, protocol ledger.Protocol) (worlds [2]*world, indexes [2]*MemoryIndex) {
	for i := range worlds {
		worlds[i], indexes[i] = newWorld(t, testnet.Shape{Protocol: protocol}), NewMemoryIndex(1)
		worlds[i].start(withIndex(indexes[i])).commit(payments(1, 3+6*i)...)
		worlds[i].run(round)
		worlds[i].users = nil
		worlds[i].run(5 * time.Minute)
	}
	worlds[0].tamper = prunedThrough(max(indexes[0].Cursor().Height, indexes[1].Cursor().Height))
	return worlds, indexes
}

func (w *world) resumes(index Index) bool {
	u := w.start(withIndex(index), withHorizon(MinHorizon))
	w.until("it stops or follows", func() bool { return u.fatal != nil || u.Progress().State == Standby })
	if u.fatal != nil && !errors.Is(u.fatal, ErrContradicted) {
		w.Fatal(u.fatal)
	}
	return u.fatal == nil
}

func TestASecondLogIsNoticedThoughItsOldBlocksArePruned(t *testing.T) {
	worlds, indexes := prunedLogs(t, ledger.LatestProtocol)
	if worlds[0].resumes(indexes[1]) {
		t.Error("it follows another log")
	}
	if !worlds[0].resumes(indexes[0]) {
		t.Error("it stops on its own log")
	}
}

// The search for a block to begin from goes back in doubling strides, and so asks for some that are older than it needs.
func TestAWriterResumesThoughAllButItsHorizonIsPruned(t *testing.T) {
	for own := range 2 {
		worlds, indexes := prunedLogs(t, ledger.LatestProtocol)
		w := worlds[0]
		w.tamper = prunedThrough(w.State.Height())
		w.run(Retention(MinHorizon) + time.Second)
		if w.resumes(indexes[own]) != (own == 0) {
			t.Errorf("with the index of log %d, it ended with %v", own, w.users[0].fatal)
		}
	}
}

// All but one validator give the other log's hashes, and its header at the stored height.
func TestFalseHashesNeitherHideASecondLogNorFeignOne(t *testing.T) {
	for own := range 2 {
		worlds, indexes := prunedLogs(t, ledger.LatestProtocol)
		w, pruned := worlds[0], worlds[0].tamper
		w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
			asked := func(request uint64) wire.Message {
				for _, e := range w.users[0].sent {
					if number, _ := catchup.Serves(e.Message); number == request {
						return catchup.Serve(worlds[1].past, wire.Peer{Role: wire.Processor}, e.Message)
					}
				}
				return m
			}
			if answer, ok := m.(*wire.Hashes); ok && from != 3 {
				return asked(answer.Request)
			} else if answer, ok := pruned(from, m).(*wire.Refusal); ok && own == 1 {
				return asked(answer.Request)
			}
			return pruned(from, m)
		}
		if w.resumes(indexes[own]) != (own == 0) {
			t.Errorf("with the index of log %d, it ended with %v", own, w.users[0].fatal)
		}
	}
}

func TestAStoredLogIsPassedOverIfMostHaveNeitherItsBlockNorItsHash(t *testing.T) {
	for _, protocol := range []ledger.Protocol{ledger.Protocol5, ledger.LatestProtocol} {
		worlds, indexes := prunedLogs(t, protocol)
		w, pruned := worlds[0], worlds[0].tamper
		w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
			if answer, ok := m.(*wire.Hashes); ok && protocol == ledger.Protocol5 {
				t.Fatal("it asked what programs of protocol 5 cannot decode")
			} else if ok {
				clear(answer.Hashes)
			}
			return pruned(from, m)
		}
		if !w.resumes(indexes[0]) {
			t.Errorf("under protocol %d it stops on its own log", protocol)
		}
	}
}
