package comet

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	cmtproto "github.com/cometbft/cometbft/api/cometbft/types/v1"
	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// followed is how many validators are asked for news. The first to tell of a block is heard.
	followed = 3
	// ahead is how many of the next proposers hold each bundle. The very next has usually proposed already.
	ahead = 2
	// queued bounds the bundles on their way to one validator. Further ones go to a later proposer.
	queued   = 4096
	patience = 30 * time.Second
)

// Client speaks for all processors. It is spared much that Tidewater's clients do: it checks each commit
// once for all of them, keeps no index of keys, and takes positions and outcomes on a validator's word,
// since CometBFT proves those only a block later. Network.Apart gives it the first two of those.
type Client struct {
	flood      bool
	others     int // processors that check each commit besides the first
	indexes    bool
	validators *types.ValidatorSet
	proposers  []int // by height, cyclically
	doors      []chan request
	fail       context.CancelCauseFunc

	checking sync.Mutex
	checked  int64 // by those others

	mu      sync.Mutex
	height  int64
	flights map[types.TxKey]*flight
	order   []*flight // oldest first; some have landed
}

// flight is a bundle that is not committed yet.
type flight struct {
	tx     []byte
	upTo   int64 // the last height whose proposer has it
	landed bool
	done   func(ledger.Result)
}

// patiently tries until something works that needs other processes to have started.
func patiently(try func() error) (err error) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if err = try(); err == nil {
			break
		}
	}
	return err
}

// Dial connects to every validator until ctx ends. It calls fail if one is lost, or lies.
func (n *Network) Dial(ctx context.Context, fail context.CancelCauseFunc) (*Client, error) {
	c := &Client{flood: n.Tuning.Flood, fail: fail, flights: map[types.TxKey]*flight{}}
	if c.indexes = n.Apart; n.Apart {
		c.others = n.Processors - 1
	}
	c.schedule(n.genesis().Validators)
	for i, address := range n.Doors {
		var conn net.Conn
		if err := patiently(func() (err error) { conn, err = net.Dial("tcp", address); return err }); err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		door := make(chan request, queued)
		c.doors = append(c.doors, door)
		go c.write(ctx, conn, door)
		if i%max(1, len(n.Doors)/followed) == 0 && i/max(1, len(n.Doors)/followed) < followed {
			door <- request{Follow: true}
			go c.read(conn)
		}
	}
	return c, nil
}

// schedule works out who proposes at each height. With equal powers they simply take turns.
func (c *Client) schedule(genesis []types.GenesisValidator) {
	var all []*types.Validator
	for _, v := range genesis {
		all = append(all, types.NewValidator(v.PubKey, v.Power))
	}
	c.validators = types.NewValidatorSet(all)
	for turn := c.validators; len(c.proposers) < len(all); turn = turn.CopyIncrementProposerPriority(1) {
		proposer := turn.GetProposer().Address
		c.proposers = append(c.proposers, slices.IndexFunc(all, func(v *types.Validator) bool { return bytes.Equal(v.Address, proposer) }))
	}
}

func (c *Client) write(ctx context.Context, conn net.Conn, door <-chan request) {
	for out := gob.NewEncoder(conn); ; {
		select {
		case <-ctx.Done():
			return
		case r := <-door:
			if err := out.Encode(&r); err != nil {
				c.fail(err)
			}
		}
	}
}

func (c *Client) read(conn net.Conn) {
	for in := gob.NewDecoder(conn); ; {
		var n news
		err := in.Decode(&n)
		if err == nil {
			err = c.learn(&n)
		}
		if err != nil {
			c.fail(fmt.Errorf("following %v: %w", conn.RemoteAddr(), err))
			return
		}
	}
}

// submit calls done once the bundle is in a block that more than two thirds have signed.
func (c *Client) submit(bundle *ledger.Bundle, done func(ledger.Result)) {
	f := &flight{tx: canon.Encode(bundle), done: done}
	key := types.Tx(f.tx).Key()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flights[key], c.order = f, append(c.order, f)
	if c.flood {
		c.offer(rand.IntN(len(c.doors)), f)
	}
	c.chase(f)
}

// chase gives a bundle to those of the next proposers that lack it.
func (c *Client) chase(f *flight) {
	for f.upTo = max(f.upTo, c.height); f.upTo < c.height+ahead && !c.flood; f.upTo++ {
		c.offer(c.proposers[int(f.upTo)%len(c.proposers)], f)
	}
}

func (c *Client) offer(validator int, f *flight) {
	select {
	case c.doors[validator] <- request{Tx: f.tx}:
	default:
	}
}

func (c *Client) learn(n *news) error {
	var encoded cmtproto.Header
	if err := encoded.Unmarshal(n.Header); err != nil {
		return err
	}
	if encoded.Height <= c.Height() {
		return nil
	}
	if err := c.verifyForAll(&encoded, n); err != nil {
		return fmt.Errorf("block %d: %w", encoded.Height, err)
	}
	for i, f := range c.land(encoded.Height, n.Hashes) {
		if f != nil {
			go f.done(n.Results[i])
		}
	}
	return nil
}

// verifyForAll has the other processors check a commit too, side by side, and only once however many validators tell of it.
func (c *Client) verifyForAll(encoded *cmtproto.Header, n *news) error {
	if err := c.verify(encoded, n); err != nil || c.others == 0 {
		return err
	}
	c.checking.Lock()
	defer c.checking.Unlock()
	var all errgroup.Group
	for i := 0; i < c.others && encoded.Height > c.checked; i++ {
		all.Go(func() error { return c.verify(encoded, n) })
	}
	c.checked = max(c.checked, encoded.Height)
	return all.Wait()
}

// land returns the flights that a block ends, by their place in it.
func (c *Client) land(height int64, hashes [][]byte) []*flight {
	c.mu.Lock()
	defer c.mu.Unlock()
	landed := make([]*flight, len(hashes))
	for i, hash := range hashes {
		if landed[i] = c.flights[types.TxKey(hash)]; landed[i] != nil {
			landed[i].landed = true
			delete(c.flights, types.TxKey(hash))
		}
	}
	c.height = max(c.height, height)
	c.order = slices.DeleteFunc(c.order, func(f *flight) bool { return f.landed })
	for _, f := range c.order {
		c.chase(f)
	}
	return landed
}

// verify checks that a quorum signed the header, and that the header names the transactions.
func (c *Client) verify(encoded *cmtproto.Header, n *news) error {
	header, err := types.HeaderFromProto(encoded)
	var signed cmtproto.Commit
	if err = errors.Join(err, signed.Unmarshal(n.Commit)); err != nil {
		return err
	}
	commit, err := types.CommitFromProto(&signed)
	switch {
	case err != nil:
		return err
	case !bytes.Equal(commit.BlockID.Hash, header.Hash()):
		return errors.New("the commit is of another header")
	case !bytes.Equal(merkle.HashFromByteSlices(n.Hashes), header.DataHash) || len(n.Results) != len(n.Hashes):
		return errors.New("the transactions are not the header's")
	}
	return c.validators.Copy().VerifyCommitLight(chainID, commit.BlockID, header.Height, commit)
}

// Height returns the highest block that the client has verified.
func (c *Client) Height() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.height
}
