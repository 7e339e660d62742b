package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A survey asks every validator where its log ends. A claim that the log is long counts only with a sealed block, since a network
// seals for ever, and an audit that made for a false height would never end. A claim that it is short counts only among a quorum.

// firstProofs is how many of the validators that show one roster are at first asked to prove their claims.
const firstProofs = 8

var errBeforeAnchor = errors.New("its log does not lead to the anchor's roster")

// heard is what validators have said since the audit began.
type heard struct {
	trusted *ledger.Roster       // what was said under any roster that does not descend from this one counts for nothing
	since   canon.Hash           // the anchor's header
	lowest  map[contact]uint64   // each one's lowest claim that the log ends
	heads   map[canon.Hash]*head // the highest that each roster was shown to have sealed
	// shown has the roster of each who answered the last survey.
	shown map[contact]*ledger.Roster
	// standing has the heads that no restart order has given up.
	standing []*head
	// leading is that of the latest roster. Retired keys can seal a log of any length, so a higher one does not lead.
	leading *head
}

// claim is what a validator says of its log.
type claim struct {
	by     contact
	height uint64
	roster *ledger.Roster
}

// head is a claim that a block bears out. Its roster is the one that sealed the block.
type head struct {
	claim
	block *proof.Block
}

// beats reports whether a claim has a later roster than a head, or as late a one and a greater height.
func (c *claim) beats(h *head) bool {
	if h == nil {
		return c.height > 0
	}
	ours, theirs := len(c.roster.Amendments), len(h.roster.Amendments)
	return ours > theirs || ours == theirs && c.height > h.height
}

func (n *Network) forgetClaims(trust proof.Trust) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.heard = heard{trusted: trust.Roster, since: trust.Since.Header, lowest: map[contact]uint64{}, heads: map[canon.Hash]*head{}}
}

// forgetEnds leaves no witness of the log's end. What seals have proved stays true.
func (n *Network) forgetEnds() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.lowest)
}

// provedHeads returns the leading head, which is nil if no validator has shown a block, and all that stand.
func (n *Network) provedHeads() (*head, []*head) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.leading, n.standing
}

// survey fails with ErrUnavailable if no validator answers, or if none shows a block that it claims.
func (n *Network) survey(ctx context.Context) error {
	claims, err := n.gather(ctx)
	if err != nil {
		return err
	}
	n.noteRosters(claims)
	var proving errgroup.Group
	for _, alike := range claims { // each roster on its own, or one could hide another
		proving.Go(func() error { return n.prove(ctx, alike) })
	}
	err = proving.Wait()
	if leading, _ := n.provedHeads(); err != nil && leading == nil && ctx.Err() == nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return ctx.Err()
}

// gather asks all contacts, and then those that their answers add. It returns the claims by the roster that they show.
func (n *Network) gather(ctx context.Context) (map[canon.Hash][]claim, error) {
	var mu sync.Mutex // also lets only the first who shows an amendment cost its check
	claims, asked, failure := map[canon.Hash][]claim{}, map[contact]bool{}, errNoAnswer
	for {
		n.mu.Lock()
		fresh := slices.DeleteFunc(slices.Collect(maps.Keys(n.contacts)), func(c contact) bool { return asked[c] })
		n.mu.Unlock()
		switch {
		case len(asked)+len(fresh) >= maxContacts:
			return nil, errors.New("the rosters that validators show have too many members: operators' former keys may have made them up")
		case len(fresh) == 0 && len(claims) == 0:
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, failure)
		case len(fresh) == 0:
			return claims, nil
		}
		var asking sync.WaitGroup
		for _, to := range fresh {
			asked[to] = true
			asking.Go(func() {
				routes, held, err := n.hear(ctx, to)
				mu.Lock()
				defer mu.Unlock()
				var c claim
				if err == nil {
					c, err = n.noteClaim(to, routes, held, claims)
				}
				if err != nil {
					failure = err
					return
				}
				claims[c.roster.Hash] = append(claims[c.roster.Hash], c)
			})
		}
		if asking.Wait(); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

// hear returns a validator's Routes, and the height of the last block that it holds. One that has not reached the present gives
// Unknown in its Routes, so it is no witness of the log's end. Its blocks still show how far the log goes, and under which roster.
func (n *Network) hear(ctx context.Context, from contact) (*wire.Routes, uint64, error) {
	routes, err := wait[*wire.Routes](ctx, n, n.askRoutes(from), answerWait, 0)
	if err != nil {
		return nil, 0, err
	} else if routes.Height != Unknown {
		return routes, routes.Height, nil
	}
	held, err := wait[*wire.Blocks](ctx, n, n.ask(from, 1, 0), answerWait, 0)
	if err != nil {
		return nil, 0, err
	}
	return routes, held.Height, nil
}

// noteClaim checks a validator's amendments, unless an earlier claim had them. The longest roster alone would not save that,
// since it may be a liar's.
func (n *Network) noteClaim(by contact, routes *wire.Routes, held uint64, earlier map[canon.Hash][]claim) (claim, error) {
	n.mu.Lock()
	known, trusted := n.longest, n.trusted
	n.mu.Unlock()
	if count := len(routes.Amendments); count > 0 {
		if alike := earlier[canon.SumOf("amendment", routes.Amendments[count-1])]; len(alike) > 0 {
			known = alike[0].roster
		}
	}
	roster, err := known.Retrace(n.Scheme, routes.Amendments)
	if err != nil {
		return claim{}, fmt.Errorf("%s: %w", by, err)
	}
	if !roster.DescendsFrom(trusted) {
		return claim{}, fmt.Errorf("%s: %w", by, errBeforeAnchor)
	}
	n.learn(roster)
	n.mu.Lock()
	defer n.mu.Unlock()
	if before, ok := n.lowest[by]; routes.Height != Unknown && (!ok || routes.Height < before) {
		n.lowest[by] = routes.Height
	}
	return claim{by, min(held, Unknown-1), roster}, nil
}

// prove finds the best of some claims that a block bears out. It tries them at random, in waves that double, so that
// honest validators send few blocks, and any number of silent liars cost few timeouts. It returns why one of them failed, if any did.
func (n *Network) prove(ctx context.Context, claims []claim) (failure error) {
	rand.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	unfinished := make(chan claim, len(claims))
	for size := firstProofs; len(claims) > 0 && ctx.Err() == nil; size *= 2 {
		n.mu.Lock()
		best := n.heads[claims[0].roster.Hash]
		n.mu.Unlock()
		claims = slices.DeleteFunc(claims, func(c claim) bool { return !c.beats(best) })
		wave := claims[:min(size, len(claims))]
		var asking errgroup.Group
		for _, c := range wave {
			asking.Go(func() error {
				err := n.proveOne(ctx, c, 0)
				if errors.Is(err, errUnfinished) {
					unfinished <- c
				}
				return err
			})
		}
		failure, claims = cmp.Or(asking.Wait(), failure), claims[len(wave):]
	}
	// A narrow link may bring a large block from only one at a time.
	for most := 4 * answerWait; len(unfinished) > 0; most = min(4*most, maxLeeway) {
		if leading, _ := n.provedHeads(); leading != nil && n.informed() || n.proveOne(ctx, <-unfinished, leeway(most)) == nil {
			break
		}
	}
	return failure
}

func (n *Network) proveOne(ctx context.Context, c claim, most leeway) error {
	answer, err := wait[*wire.Blocks](ctx, n, n.ask(c.by, c.height, 1), answerWait, most)
	if err != nil {
		return err
	} else if len(answer.Blocks) == 0 {
		return fmt.Errorf("%s: %w", c.by, errBehind)
	}
	b := answer.Blocks[0]
	if c.roster = chain.RosterOf(c.roster, &b.Header); b.Header.Height != c.height || b.Verify(n.Scheme, c.roster) != nil {
		return fmt.Errorf("%s: no seal bears out its height", c.by)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if b.Header.Hash() == n.since { // it may be the handover to a roster that has sealed nothing yet
		c.roster = n.trusted
	}
	if !c.roster.DescendsFrom(n.trusted) {
		return fmt.Errorf("%s: %w", c.by, errBeforeAnchor)
	}
	if c.beats(n.heads[c.roster.Hash]) {
		n.heads[c.roster.Hash] = &head{c, b}
		n.elect()
	}
	return nil
}

// witnesses counts the validators of a roster whose logs, at some time since the audit began, went no further than a height.
func (n *Network) witnesses(roster *ledger.Roster, height uint64) (count int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, id := range roster.Fleet {
		if claimed, ok := n.lowest[n.contactIn(roster, id)]; ok && claimed <= height {
			count++
		}
	}
	return count
}

// heardCurrent reports whether any validator has said that it has reached the present.
func (n *Network) heardCurrent() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.lowest) > 0
}

// candidates returns the contacts that no roster in force is known to have replaced.
func (n *Network) candidates() (all []contact) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for c, l := range n.contacts {
		if n.leading == nil || l.latest >= len(n.leading.roster.Amendments) {
			all = append(all, c)
		}
	}
	return all
}

// surveyPatiently repeats a survey until somebody answers.
func (n *Network) surveyPatiently(ctx context.Context) error {
	for deadline := time.Now().Add(n.Patience); ; {
		if err := n.survey(ctx); !errors.Is(err, ErrUnavailable) || time.Now().After(deadline) {
			return err
		}
		if err := sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
}

// sideSurvey is a follower's next survey. It runs beside the reading, which one silent validator would otherwise hold up for seconds.
type sideSurvey struct {
	network *Network
	due     time.Time

	cancel  context.CancelFunc
	done    chan struct{} // nil until it has begun
	failure error
}

// poll is called after each new block, and returns an error if the reading is to be interrupted.
func (s *sideSurvey) poll(ctx context.Context) error {
	if !s.network.heardCurrent() {
		return errSurveyDue // after an outage, a new block is the sign that validators may be current again
	}
	if s.done == nil && time.Now().After(s.due) {
		ctx, s.cancel = context.WithCancel(ctx)
		s.done = make(chan struct{})
		go func() {
			defer close(s.done)
			s.failure = s.network.survey(ctx)
		}()
	}
	select {
	case <-s.done:
		if s.failure != nil {
			return errSurveyDue
		}
		return errSurveyed
	default:
		return nil
	}
}

func (s *sideSurvey) end() {
	if s.done != nil {
		s.cancel()
		<-s.done
	}
}
