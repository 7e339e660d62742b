package node

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/hashtree"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/spare"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// stintBytes is how much a reading may read before it lets others have a turn.
	stintBytes = 512 << 10
	// manifestWork is the size of a large manifest.
	manifestWork = 2 << 20
)

// reading is the disk as one request sees it. It holds one of the history server's places for work, and
// charges all that is read to the quota of whoever asked.
type reading struct {
	catchup.Disk
	ctx       context.Context
	server    *historyServer
	quota     *quota
	job       *spare.Job // nil for a client, whose reads are live work
	working   bool
	began     time.Time // its place was taken
	wholeOnly bool      // no block is to be gathered from shares
	stint     int       // bytes since it took its place
}

// beginReading waits for the peer's quota, and then for its turn. The caller must end the reading.
func (s *historyServer) beginReading(ctx context.Context, from wire.Peer, job *spare.Job) (*reading, error) {
	r := s.newReading(ctx, from, job)
	return r, r.resume()
}

// beginFollowing is beginReading for a follower's update.
func (s *historyServer) beginFollowing(ctx context.Context, from wire.Peer, height uint64) (*reading, error) {
	r := s.newReading(ctx, from, nil)
	if err := r.awaitQuota(); err != nil {
		return nil, err
	}
	if s.old.find(height) != nil {
		return r, r.begin()
	}
	return r, s.turnstile.pass(ctx, height, r.begin)
}

func (s *historyServer) newReading(ctx context.Context, from wire.Peer, job *spare.Job) *reading {
	return &reading{Disk: s.store, ctx: ctx, server: s, quota: s.quotas.of(from), job: job}
}

func (r *reading) awaitQuota() error {
	return r.quota.history.await(r.ctx.Done(), r.server.quotas.historyRate(time.Now()), requestWork)
}

func (r *reading) resume() error {
	if err := r.awaitQuota(); err != nil {
		return err
	}
	return r.begin()
}

// begin takes a place for work. It waits for the budget without one, so that no client waits with it.
func (r *reading) begin() (err error) {
	if r.job != nil {
		err = r.job.Await(r.ctx)
	}
	if err == nil {
		err = r.server.beginWork(r.ctx, r.job == nil)
	}
	r.working, r.began, r.stint = err == nil, time.Now(), 0
	return err
}

func (r *reading) end() {
	if !r.working {
		return
	}
	sending := time.Duration(r.stint) * sendTime
	if r.working = false; r.job != nil {
		r.job.Did(r.began.Add(-sending), time.Now())
	} else {
		r.server.restFor(min(time.Since(r.began), maxCounted) + sending)
	}
	<-r.server.work
}

func (r *reading) charge(bytes int) {
	r.stint += bytes
	r.quota.history.add(bytes)
}

// Block pauses between the blocks of a long answer, so that no request holds up the others, or the loop.
func (r *reading) Block(height uint64) (*proof.Block, error) {
	if r.stint >= stintBytes || !r.working {
		r.end()
		if err := r.resume(); err != nil {
			return nil, err
		}
	}
	block, err := r.Disk.Block(height)
	if err == nil {
		r.charge(catchup.BlockSize(block))
	} else if errors.Is(err, catchup.ErrGone) {
		return r.fromShares((*shares.Library).Block, height)
	}
	return block, err
}

// update ends with only the update's own bytes still to be sent. The quota pays for the whole block, whoever has read it.
func (r *reading) update(height uint64, p ledger.ProcessorID, credits bool) (*proof.Update, error) {
	prover := r.server.old.find(height)
	if prover != nil {
		r.charge(catchup.BlockSize(prover.Block))
	} else {
		block, err := r.Block(height)
		if err != nil {
			return nil, err
		}
		prover = proof.NewProver(block)
		r.server.old.keep(prover)
	}
	update := catchup.UpdateFor(prover, p, credits)
	r.stint = update.Size()
	return update, nil
}

func (r *reading) Chunk(from uint64, index int) ([]byte, error) {
	data, err := r.Disk.Chunk(from, index)
	r.charge(len(data))
	return data, err
}

func (r *reading) PackedChunk(from uint64, index int) ([]byte, error) {
	data, err := r.Disk.PackedChunk(from, index)
	r.charge(len(data))
	return data, err
}

// Hashes counts a sector for each node, since they may lie far apart.
func (r *reading) Hashes(nodes []hashtree.Node) ([]canon.Hash, error) {
	r.charge(512 * len(nodes))
	return r.Disk.Hashes(nodes)
}

// Page counts a whole page however few profiles are asked for, since the disk checks it whole.
func (r *reading) Page(id wire.PageID, count int) ([][]byte, error) {
	if !r.PageHash(id).IsZero() {
		r.charge(ledger.ProfilePage * ledger.MaxProfile)
	}
	profiles, err := r.Disk.Page(id, count)
	if errors.Is(err, catchup.ErrGone) {
		return r.pageFromShares(id, count)
	}
	return profiles, err
}
