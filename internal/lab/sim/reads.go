package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// falseAmount is what every liar makes of every balance, so that their answers agree.
const falseAmount = 424242

// readable has a committee that liars can capture, and a checkpoint every few seconds.
func readable(random *rand.Rand) Shape {
	shape := capturable(random)
	shape.EpochRounds = pick[uint64](random, 24, 60)
	return shape
}

// forgedReads gives a third of the fleet, less one, to liars who forge all that a reader asks for. The client
// opens accounts, is paid by others and keeps crashing, so it builds its mirror again and again.
func forgedReads(w *world) {
	w.corrupt(pick(w.random, w.wholeCommittee, w.anywhere)(), liar{"false reader", falseReader})
	w.storm([]fault{{"client crash", clientCrash}})
	for _, c := range w.clients {
		w.every(2*beat, func() bool {
			if c.up() && !c.process.paused && !w.closing {
				pick(w.random, c.openAccount, c.readProfile, c.readBalances)()
			}
			return !w.closing
		})
	}
}

func (c *client) openAccount() {
	entry := ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(c.w.random.Uint64())}
	if c.w.chance(0.8) {
		entry.Body = fmt.Append(nil, "holder ", c.w.random.Uint32())
	}
	c.w.referee.model.offer(c.processor, entry)
	c.submit(entry)
}

// newAccount returns one of the processor's last accounts, or the next that it would open.
func (c *client) newAccount() ledger.Account {
	return ledger.Account{Processor: c.processor, Index: c.w.referee.model.opened(c.processor) - c.w.random.Uint32N(6)}
}

func (c *client) readProfile() {
	account := c.newAccount()
	c.writer.Profile(c.ask(profile, ledger.Entry{From: account}, c.seen).number, account)
}

func (c *client) readBalances() {
	c.askForBalances(ledger.Account{Processor: c.processor, Index: c.w.random.Uint32N(3)}, c.newAccount())
}

func (c *client) askForBalances(first, second ledger.Account) {
	c.writer.Balances(c.ask(balances, ledger.Entry{From: first, To: second}, c.seen).number, []ledger.Account{first, second}, 0)
}

// checkPosition requires a read to be at the end of a block, and no older than it may be. It returns that block's height.
func (c *client) checkPosition(r *request, position uint64) uint64 {
	referee := c.w.referee
	height := referee.heightOf(position)
	if position < r.floor || height > referee.height() || referee.log[height].Books.Position != position {
		c.w.fail("wrong answer: %s read at position %d, having seen %d of %d", c.name, position, r.floor, referee.model.position)
	}
	c.seen = max(c.seen, position)
	return height
}

func (c *client) checkBalances(r *request, got writer.Balances) {
	referee, height := c.w.referee, c.checkPosition(r, got.Position)
	want := []int64{referee.model.balanceAt(r.entry.From, height), referee.model.balanceAt(r.entry.To, height)}
	if !slices.Equal(got.Amounts, want) {
		c.w.fail("wrong answer: %s read balances %v at position %d, but replay gives %v", c.name, got.Amounts, got.Position, want)
	}
	for i, account := range []ledger.Account{r.entry.From, r.entry.To} {
		want := referee.model.standingAt(account, height)
		if got.Held[i] != want.held || got.Frozen[i] != (want.frozen || want.embargoed) || got.Embargoed[i] != want.embargoed || got.Closed[i] != want.closed {
			c.w.fail("wrong answer: %s read %+v of %s, but replay gives %+v", c.name, got, account, want)
		}
	}
}

func (c *client) checkProfile(r *request, reply *writer.Reply) {
	referee, account := c.w.referee, r.entry.From
	switch {
	case errors.Is(reply.Err, writer.ErrUnknownAccount):
		if referee.model.balanceAt(account, referee.heightOf(r.floor)) >= 0 {
			c.w.fail("wrong answer: %s was told that account %s is unknown, having seen it opened", c.name, account)
		}
	case reply.Err != nil:
		c.w.fail("wrong answer: %s was told %q of the profile of %s", c.name, reply.Err, account)
	case account.Index >= referee.model.opened(c.processor) || !bytes.Equal(reply.Profile, referee.model.profiles[account]):
		c.w.fail("wrong answer: %s was given the false profile %q for %s", c.name, reply.Profile, account)
	}
}

// opened returns how many accounts a founding processor has.
func (m *model) opened(p ledger.ProcessorID) uint32 {
	count := m.w.founding.Genesis.Processors[p].Accounts
	for _, known := m.profiles[ledger.Account{Processor: p, Index: count}]; known; {
		count++
		_, known = m.profiles[ledger.Account{Processor: p, Index: count}]
	}
	return count
}

func (m *model) open(p ledger.ProcessorID, l *ledger.Logged, height uint64) {
	account := ledger.Account{Processor: p, Index: m.opened(p)}
	if l.Outcome != ledger.Posted || l.Opened != account.Index {
		m.w.fail("position %d opened account %d with outcome %s, but replay gives %s", l.Position, l.Opened, l.Outcome, account)
	}
	m.profiles[account] = l.Body
	m.set(account, height, 0)
}

// putProfiles keeps the profiles of the accounts that a block opens.
func (d *disk) putProfiles(block *proof.Block) {
	block.Each(func(bundle *ledger.Bundle, l *ledger.Logged) {
		if l.Kind == ledger.Open && l.Outcome == ledger.Posted {
			d.profiles[ledger.Account{Processor: bundle.ID.Processor, Index: l.Opened}] = l.Body
		}
	})
}

func (d *disk) putPage(page *wire.Page) {
	for i, profile := range page.Profiles {
		if len(profile) > 0 {
			d.profiles[ledger.Account{Processor: ledger.BookOwner(int(page.ID.Book)), Index: page.ID.First() + uint32(i)}] = profile
		}
	}
}

func (*disk) DamagedChunks() []catchup.DamagedChunk { return nil }

func (d *disk) PageHash(id wire.PageID) canon.Hash {
	if len(d.profiles) == 0 {
		return canon.Hash{}
	}
	return (&wire.Page{ID: id, Profiles: d.page(id, ledger.ProfilePage)}).Hash()
}

func (d *disk) Page(id wire.PageID, count int) ([][]byte, error) {
	head := d.blocks[d.height]
	if head == nil || int(id.Book) >= len(head.Tips) || id.First()+uint32(count) > head.Tips[id.Book].Accounts {
		return nil, catchup.ErrFuture
	}
	return d.page(id, count), nil
}

func (d *disk) page(id wire.PageID, count int) [][]byte {
	profiles := make([][]byte, count)
	for account, profile := range d.profiles {
		if offset := account.Index - id.First(); account.Processor.Book() == int(id.Book) && offset < uint32(count) {
			profiles[offset] = profile
		}
	}
	return profiles
}

// falseReader forges all that a client reads. Each forgery agrees with itself as far as it can without a seal,
// and with those of the other liars.
func falseReader(m *machine) {
	m.rewrite(func(to wire.Peer, message wire.Message) wire.Message {
		if to.Role != wire.Processor {
			return message
		}
		if forged := m.forgeRead(ledger.ProcessorID(to.ID), message); forged != nil {
			m.w.note(m.host, "forged "+wire.Name(message), "")
			return forged
		}
		if m.w.chance(0.3) {
			return m.w.garble(message)
		}
		return message
	})
}

// forgeRead returns nil if it sees nothing to forge.
func (m *machine) forgeRead(p ledger.ProcessorID, message wire.Message) wire.Message {
	switch honest := message.(type) {
	case *wire.Update:
		if forged := m.w.forgeUpdate(&honest.Update); forged != nil {
			return &wire.Update{Update: *forged}
		}
	case *wire.Updates:
		return m.forgeUpdates(honest)
	case *wire.Manifest:
		return m.forgeManifest(p, honest)
	case *wire.Part:
		return m.forgePart(honest)
	case *wire.Chunk:
		return &wire.Chunk{Request: honest.Request, Data: falseChunk(honest.Data)}
	case *wire.Page:
		return m.w.forgePage(honest)
	}
	return nil
}

// forgeUpdate leaves out credits or entries, or changes an outcome. It returns nil for an empty update.
func (w *world) forgeUpdate(honest *proof.Update) *proof.Update {
	u := *honest
	switch {
	case len(u.Credits) > 0 && (len(u.Slots) == 0 || w.chance(0.5)):
		u.Credits, u.Salts = nil, nil
	case len(u.Slots) == 0:
		return nil
	case w.chance(0.5):
		u.Slots = nil
	default:
		u.Slots = slices.Clone(u.Slots)
		u.Slots[0].Bundles = slices.Clone(u.Slots[0].Bundles)
		u.Slots[0].Bundles[0].Result.Rejections = []ledger.Rejection{{Outcome: ledger.Overflow}}
	}
	return &u
}

// forgeUpdates hides all of the last update's news behind the tip before it, or leaves out just the credits, or spoils every update.
func (m *machine) forgeUpdates(honest *wire.Updates) wire.Message {
	updates := slices.Clone(honest.Updates)
	if last := len(updates) - 1; last > 0 && m.w.chance(0.3) {
		u := *updates[last]
		u.Tip, u.Slots, u.Credits, u.Salts = updates[last-1].Tip, nil, nil, nil
		u.Header.Tips, _ = u.TipPath.Root(canon.SumOf("tip", &u.Tip))
		u.Seal.Statement = u.Header.Statement(proof.Commit, u.Seal.View)
		updates[last] = &u
		return &wire.Updates{Request: honest.Request, Updates: updates}
	}
	subtle := m.w.chance(0.5) // one coarser lie would give the whole answer away
	for i := range updates {
		if u := *updates[i]; subtle {
			u.Credits, u.Salts, updates[i] = nil, nil, &u
		} else if forged := m.w.forgeUpdate(updates[i]); forged != nil {
			updates[i] = forged
		}
	}
	return &wire.Updates{Request: honest.Request, Updates: updates}
}

// forgeManifest names the false chunks, or denies the processor's accounts and profiles.
func (m *machine) forgeManifest(p ledger.ProcessorID, honest *wire.Manifest) wire.Message {
	forged := *honest.Manifest
	if m.w.chance(0.5) {
		forged.Books = slices.Clone(forged.Books)
		forged.Books[p.Book()].Accounts, forged.Books[p.Book()].Profiles = 1, nil
	} else {
		forged.Chunks = slices.Clone(forged.Chunks)
		for i := range forged.Chunks {
			data, _ := m.disk.Chunk(forged.From, i)
			forged.Chunks[i].Hash = chain.ChunkHash(falseChunk(data))
		}
	}
	return &wire.Manifest{Request: honest.Request, Manifest: &forged}
}

// forgePart tells the same lies in a processor's part of a manifest.
func (m *machine) forgePart(honest *wire.Part) wire.Message {
	forged := *honest.Part
	if m.w.chance(0.5) {
		forged.Book.Accounts, forged.Book.Profiles = 1, nil
	} else {
		forged.Chunks = slices.Clone(forged.Chunks)
		for i := range forged.Chunks {
			data, _ := m.disk.Chunk(forged.From, int(forged.Chunks[i].Index))
			forged.Chunks[i].Hash = chain.ChunkHash(falseChunk(data))
		}
	}
	return &wire.Part{Request: honest.Request, Part: &forged}
}

func falseChunk(honest []byte) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, falseAmount), len(honest)/8)
}

// forgePage gives other profiles, or the right ones without the empty ones at the end, which hash alike.
func (w *world) forgePage(honest *wire.Page) wire.Message {
	profiles := slices.Repeat([][]byte{[]byte("a false profile")}, len(honest.Profiles))
	if w.chance(0.3) {
		profiles = honest.Profiles[:max(len(honest.Profiles)-1, 0)]
	}
	return &wire.Page{Request: honest.Request, ID: honest.ID, Profiles: profiles}
}
