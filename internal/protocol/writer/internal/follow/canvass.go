package follow

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// These are in units.
const (
	// canvassPatience is how long a silent validator holds up a Survey. A broken link is dialled again within that.
	canvassPatience = 10
	// canvassEvery is the pause between two validators that are asked while blocks are followed.
	canvassEvery = 25
)

// Canvass asks validators that are not sources for their amendments. A thief of retired keys may answer for all of a
// former fleet but one, so no number of answers is enough: a Survey waits for every validator, or for the time to run out.
// In a large fleet, most answer through a poll.
type Canvass struct {
	env     *env.Env
	peers   *Peers
	sources *Sources

	asked  map[ledger.ValidatorID]bool      // whose answer is still welcome, however late
	downAt map[ledger.ValidatorID]time.Time // when a link that is down broke

	awaited []ledger.ValidatorID // since all were asked
	askedAt time.Time
	// deferred have not been asked, since they may yet pledge. The poll is nil unless there are some.
	deferred []ledger.ValidatorID
	poll     *poll
	turn     int
}

// NewCanvass returns a Canvass that has asked nobody.
func NewCanvass(e *env.Env, p *Peers, s *Sources) *Canvass {
	return &Canvass{env: e, peers: p, sources: s, asked: map[ledger.ValidatorID]bool{}, downAt: map[ledger.ValidatorID]time.Time{}}
}

// ask has a validator send its Routes, unless it is a source, whose stream that would end.
func (c *Canvass) ask(id ledger.ValidatorID) {
	if c.sources.find(id) == nil {
		c.asked[id] = true
		c.env.Send(id, &wire.Follow{From: noHeight})
	}
}

// askAll asks the whole fleet. A link that broke long ago is waited for too, since it may have been this machine's fault.
func (c *Canvass) askAll() {
	c.awaited, c.askedAt = nil, c.env.Now
	if c.env.Config.SourcesOnly {
		return
	}
	c.deferred = slices.Clone(c.peers.Roster().Fleet)
	c.beginPoll()
	for _, id := range c.peers.Roster().Fleet {
		if source := c.sources.find(id); source != nil && source.routes != nil {
			continue
		} else if source != nil {
			c.sources.followAgain(source)
		}
		if c.env.Now.Sub(c.downAt[id]) > 2*c.env.Unit {
			c.awaited = append(c.awaited, id)
		}
	}
	c.askDeferred()
}

// beginPoll needs the roster that is dialled to be the newest, or a pledge would not be by the key that a connection proves.
func (c *Canvass) beginPoll() {
	c.poll = nil
	for _, routes := range c.sources.claims() {
		if roster := c.peers.Roster(); c.poll == nil && roster == c.peers.head.newest {
			c.poll = newPoll(c.env, roster, routes)
		}
	}
}

// askDeferred asks those who will not pledge. They have all their time from now.
func (c *Canvass) askDeferred() {
	var expected map[ledger.ValidatorID]bool
	if c.poll != nil && len(c.awaited) > 0 {
		expected = c.poll.step()
	}
	c.askedAt = c.env.Now
	c.deferred = slices.DeleteFunc(c.deferred, func(id ledger.ValidatorID) bool {
		if !expected[id] {
			c.ask(id)
		}
		return !expected[id]
	})
	if len(c.deferred) == 0 {
		c.poll = nil
	}
}

// OnPledge takes a validator's word that it has no news, as a relay has passed it on.
func (c *Canvass) OnPledge(from ledger.ValidatorID, m *wire.Pledge) {
	if i := slices.Index(c.deferred, m.Validator); i >= 0 && c.poll.proves(from, m) {
		c.deferred = slices.Delete(c.deferred, i, i+1)
		c.excuse(m.Validator)
	}
}

// done reports whether all who were asked together have answered, or have had their time.
func (c *Canvass) done() bool {
	if len(c.deferred) > 0 {
		c.askDeferred()
	}
	if len(c.awaited) == 0 || c.env.Await(c.askedAt.Add(canvassPatience*c.env.Unit)) {
		return true
	}
	c.sources.quietSince = c.env.Now // they are not to blame for this wait
	for _, id := range c.awaited {   // a source that is dropped before it has answered must be asked again
		if c.sources.find(id) != nil {
			delete(c.asked, id)
		} else if !c.asked[id] && !slices.Contains(c.deferred, id) {
			c.ask(id)
		}
	}
	return false
}

// askNext asks one more validator, if it is time. Each has its turn.
func (c *Canvass) askNext() {
	if !c.env.Await(c.askedAt.Add(canvassEvery * c.env.Unit)) {
		return
	}
	fleet := c.peers.Roster().Fleet
	if c.turn == 0 {
		c.turn = c.env.Random.IntN(len(fleet))
	}
	c.turn, c.askedAt = c.turn+1, c.env.Now
	c.ask(fleet[c.turn%len(fleet)])
}

// OnRoutes reports whether a validator's Routes were asked for, here or by Sources, which must not have been given them
// yet. Others are not worth checking.
func (c *Canvass) OnRoutes(from ledger.ValidatorID) (wanted bool) {
	source, asked := c.sources.find(from), c.asked[from]
	if source == nil && asked {
		c.env.Send(from, &wire.Follow{})
	}
	c.OnRefusal(from)
	return asked || source != nil && source.routes == nil
}

// OnRefusal notes that a validator has no more to say.
func (c *Canvass) OnRefusal(from ledger.ValidatorID) {
	delete(c.asked, from)
	c.excuse(from)
}

// OnLink handles a link that has been made or has broken.
func (c *Canvass) OnLink(id ledger.ValidatorID, up bool) {
	if up {
		delete(c.downAt, id)
	} else {
		c.downAt[id] = c.env.Now
		c.excuse(id)
	}
}

func (c *Canvass) excuse(id ledger.ValidatorID) {
	if i := slices.Index(c.awaited, id); i >= 0 {
		c.awaited = slices.Delete(c.awaited, i, i+1)
	}
}
