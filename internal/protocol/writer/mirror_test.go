package writer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// past is the disk of every validator in a world. It holds only the latest checkpoint.
type past struct {
	catchup.Disk
	sealer   *testnet.Sealer
	manifest *chain.Manifest
	chunks   map[[2]uint64][]byte // by their scan's first height, and their index
	pruned   bool                 // the blocks before the checkpoint are gone
}

func (p *past) keep(done chain.Committed) {
	for _, chunk := range done.Chunks {
		p.chunks[[2]uint64{chunk.From, uint64(chunk.Index)}] = chunk.Data
	}
	if done.Manifest != nil {
		p.manifest = done.Manifest
	}
}

func (p *past) Height() uint64 { return p.sealer.State.Height() }

func (p *past) Checkpoints() []catchup.Span {
	return []catchup.Span{{First: p.manifest.From, Last: p.manifest.Height}}
}

func (p *past) Manifest(height uint64) (*chain.Manifest, error) {
	if p.manifest == nil || p.manifest.Height != height {
		return nil, catchup.ErrGone
	}
	return p.manifest, nil
}

func (p *past) Chunk(from uint64, index int) ([]byte, error) {
	return p.chunks[[2]uint64{from, uint64(index)}], nil
}

func (p *past) Block(height uint64) (*proof.Block, error) {
	if height > p.sealer.State.Height() || p.pruned && height < p.manifest.From {
		return nil, catchup.ErrGone
	}
	return p.sealer.Blocks[height-1], nil
}

func (p *past) Hashes(nodes []hashtree.Node) ([]canon.Hash, error) {
	return testnet.Hashes(nodes, p.Height(), func(height uint64) *proof.Block { return p.sealer.Blocks[height-1] }), nil
}

// Page serves the first page of processor 0.
func (p *past) Page(_ wire.PageID, count int) ([][]byte, error) {
	profiles := make([][]byte, ledger.ProfilePage)
	for _, block := range p.sealer.Blocks {
		block.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
			if l.Kind == ledger.Open {
				profiles[l.Opened] = l.Body
			}
		})
	}
	return profiles[:count], nil
}

func (u *user) profile(account string) Reply {
	u.Profile(u.request(), testnet.Account(account))
	return u.reply(u.requests)
}

func open(key uint64, profile string) ledger.Entry {
	return ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(key), Body: []byte(profile)}
}

// forgeReads has all validators but the last forge whatever they are asked for. That is far more liars than
// the log could bear, but a read needs only one honest validator. Even that one lies if it is the first to be asked.
func (w *world) forgeReads() (forged map[string]int) {
	forged = map[string]int{}
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if int(from) == len(w.Network.Roster.Fleet)-1 && forged[wire.Name(m)] > 0 {
			return m
		}
		switch m := m.(type) {
		case *wire.Manifest:
			m.Manifest.Books[1].Accounts = 1
		case *wire.Part:
			m.Part.Book.Accounts = 1
		case *wire.Chunk:
			m.Data[15]++
		case *wire.Updates:
			for _, u := range m.Updates {
				u.Credits, u.Salts = nil, nil
			}
		case *wire.Page:
			m.Profiles[100] = []byte("false")
			*m = wire.Page{Request: m.Request, ID: m.ID, Profiles: m.Profiles} // without the hash that decoding left
		default:
			return m
		}
		forged[wire.Name(m)]++
		return m
	}
	return forged
}

func TestNoReadRestsOnAValidatorsWord(t *testing.T) { testnet.UnderEachProtocol(t, noReadRestsOnAWord) }

// A checkpoint of protocol 3 comes as a whole manifest, and a later one as the processor's own part.
func noReadRestsOnAWord(t *testing.T, protocol ledger.Protocol) {
	w := newWorld(t, testnet.Shape{EpochRounds: 40, Protocol: protocol})
	other, first := w.Writer(1), w.start()
	first.commit(pay(1, 10), open(2, "Ada"))
	w.until("there is a checkpoint", func() bool { return w.past.manifest != nil })
	first.commit(open(3, ""), open(4, "Grace"))
	w.Seal(other.Bundle(testnet.Transfer(1, "1:1", "0:1", 3), testnet.Transfer(2, "1:1", "0:102", 7)))
	w.past.pruned = true

	u := w.start()
	u.reach(Standby)
	forged := w.forgeReads()
	got := u.reply(u.balances(0, "0:1", "0:2", "0:102", "0:103")).Balances
	if got.Position != w.State.Books().Position || !slices.Equal(got.Amounts, []int64{993, 1000, 7, -1}) {
		t.Errorf("got %+v", got)
	}
	for account, want := range map[string]string{"0:1": "", "0:100": "Ada", "0:101": "", "0:102": "Grace"} {
		if got := u.profile(account); got.Err != nil || string(got.Profile) != want {
			t.Errorf("the profile of %s is %q, %v", account, got.Profile, got.Err)
		}
	}
	if err := u.profile("0:103").Err; !errors.Is(err, ErrUnknownAccount) {
		t.Errorf("the profile of an unknown account: %v", err)
	}
	if len(forged) != 4 {
		t.Errorf("only these were forged: %v", forged)
	}
}

func TestALoadedMirrorAsksNobody(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	other, u := w.Writer(1), w.start()
	u.reply(u.balances(0, "0:1"))
	w.run(time.Second)
	// From now on the first source leaves out the credits.
	liar := u.sources.IDs()[0]
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if update, ok := m.(*wire.Update); ok && from == liar {
			update.Credits, update.Salts = nil, nil
		}
		return m
	}
	u.sent = nil
	position := w.Seal(other.Bundle(testnet.Transfer(1, "1:1", "0:1", 3))).Header.Position
	if got := u.reply(u.balances(position, "0:1")).Balances; got.Amounts[0] != 1003 {
		t.Errorf("got %+v", got)
	}
	for _, e := range u.sent {
		if wire.Fetches(e.Message) {
			t.Errorf("it sent a %s", wire.Name(e.Message))
		}
	}
}

func TestAMirrorTurnsToANewerCheckpoint(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.commit(pay(1, 10))
	w.until("there is a checkpoint", func() bool { return w.past.manifest != nil })
	w.run(time.Second)
	first := w.past.manifest
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if _, chunk := m.(*wire.Chunk); chunk && w.past.manifest == first {
			return nil
		}
		return m
	}
	if got := u.reply(u.balances(0, "0:1")).Balances; got.Amounts[0] != 990 || w.past.manifest == first {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyOwnAccountsAreRead(t *testing.T) {
	u := newWorld(t, testnet.Shape{}).start()
	for _, reply := range []Reply{u.reply(u.balances(0, "0:1", "1:1")), u.profile("1:1")} {
		if !errors.Is(reply.Err, ErrForeignAccount) {
			t.Errorf("got %+v", reply)
		}
	}
}

func TestAReaderThatWasCutOffCatchesUpBeforeItAnswers(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	other, u := w.Writer(1), w.start()
	u.reply(u.balances(0, "0:1"))
	w.tamper = func(ledger.ValidatorID, wire.Message) wire.Message { return nil }
	w.run(20 * time.Second)
	w.Seal(other.Bundle(testnet.Transfer(1, "1:1", "0:1", 3)))
	read := u.balances(0, "0:1")
	w.run(5 * time.Second)
	if w.tamper = nil; u.reply(read).Balances.Amounts[0] != 1003 {
		t.Errorf("got %+v", u.reply(read))
	}
}

func TestBalancesAreReadThroughAShortStallAndWaitOutALongOne(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.commit(pay(1, 10))
	u.reply(u.balances(0, "0:1"))
	w.stalled = true
	for range 3 {
		w.run(600 * time.Millisecond)
		began := w.now
		if got := u.reply(u.balances(0, "0:1")).Balances; got.Amounts[0] != 990 || w.now.Sub(began) > round {
			t.Fatalf("got %+v after %v", got, w.now.Sub(began))
		}
	}
	w.run(time.Second)
	read := u.balances(0, "0:1")
	w.run(25 * time.Second)
	if reply, replied := u.replies[read]; replied {
		t.Fatalf("it cannot know that the log has stalled, but said %+v", reply)
	}
	w.stalled = false
	began := w.now
	if got := u.reply(read).Balances; got.Amounts[0] != 990 || w.now.Sub(began) > round {
		t.Fatalf("got %+v, %v after the stall", got, w.now.Sub(began))
	}
}

// They say so while they are still writing the manifest. The fourth is frozen.
func TestValidatorsThatOnceLackedAThingAreAskedAgain(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1, Size: 4, EpochRounds: 100})
	u := w.start()
	w.until("there is a checkpoint", func() bool { return w.past.manifest != nil })
	w.run(5 * round)
	written := w.now.Add(9 * time.Second)
	w.tamper = func(from ledger.ValidatorID, m wire.Message) wire.Message {
		if request, _ := wire.Answers(wire.Append(nil, m)); from == 3 {
			return nil
		} else if request != 0 && w.now.Before(written) {
			return &wire.Refusal{Request: request, Reason: wire.Gone}
		}
		return m
	}
	if u.reply(u.balances(0, "0:1")); w.now.Sub(written) > 10*time.Second {
		t.Errorf("a balance came %v after it could have", w.now.Sub(written))
	}
}
