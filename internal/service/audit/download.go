package audit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// chunkFetchers is how many chunks are asked for at once.
const chunkFetchers = 16

// SavedCheckpoint describes a checkpoint's file.
type SavedCheckpoint struct {
	File     string `json:"file"`
	Position uint64 `json:"position"`
	Height   uint64 `json:"height"`
}

// SaveCheckpoint fetches the latest sealed checkpoint into a folder. Validators keep only their last two.
func (n *Network) SaveCheckpoint(ctx context.Context, trust proof.Trust, folder string) (*SavedCheckpoint, error) {
	n.forgetClaims(trust)
	n.learn(trust.Roster)
	if err := n.surveyPatiently(ctx); err != nil {
		return nil, err
	}
	leading, _ := n.provedHeads()
	if leading == nil || leading.block.Header.Checkpoint.Height == 0 {
		return nil, errors.New("no checkpoint has been sealed yet")
	}
	sealed := leading.block.Header.Checkpoint
	answer, err := fetchChecked(ctx, n, new(leading.by),
		func(request uint64) wire.Message { return &wire.GetManifest{Request: request, Height: sealed.Height} },
		func(m *wire.Manifest) bool { return m.Manifest.Checkpoint() == sealed })
	if err != nil {
		return nil, err
	}
	draft, err := newCheckpointDraft(folder, "")
	if err != nil {
		return nil, err
	}
	m := answer.Manifest
	if err := n.fetchChunks(ctx, m, draft); err != nil {
		return nil, errors.Join(err, draft.discard())
	}
	path, err := draft.finish(m)
	return &SavedCheckpoint{path, m.Position, m.Height}, err
}

// fetchChunks works in rounds. Whoever answers last in one gives its place in the next to whoever answered first.
func (n *Network) fetchChunks(ctx context.Context, m *chain.Manifest, draft *checkpointDraft) error {
	var servers [chunkFetchers]contact
	for first := 0; first < len(m.Chunks); first += chunkFetchers {
		fetching, ctx := errgroup.WithContext(ctx)
		chunks, order := make([]*wire.Chunk, min(chunkFetchers, len(m.Chunks)-first)), make(chan int, chunkFetchers)
		for i := range chunks {
			fetching.Go(func() (err error) {
				chunks[i], err = fetchChecked(ctx, n, &servers[i],
					func(request uint64) wire.Message {
						return &wire.GetChunk{Request: request, From: m.From, Index: uint32(first + i)}
					},
					func(c *wire.Chunk) bool { return m.Holds(first+i, c.Data) })
				order <- i
				return err
			})
		}
		if err := fetching.Wait(); err != nil {
			return err
		}
		var ranks []int
		for _, chunk := range chunks {
			draft.writeRecord(chunk.Data)
			ranks = append(ranks, <-order)
		}
		servers[ranks[len(ranks)-1]] = servers[ranks[0]]
	}
	return nil
}

// fetchChecked asks a server, and then others at random, until an answer is good. It leaves in server the one that gave it.
func fetchChecked[M wire.Message](ctx context.Context, n *Network, server *contact, request func(uint64) wire.Message, good func(M) bool) (M, error) {
	var answer M
	var most leeway
	for began, err := time.Now(), ErrNoLink; ; {
		if *server != (contact{}) {
			c, l := n.newCall(*server, 0, 0)
			l.pool.Send(request(c.Request), server.id)
			asked := time.Now()
			if answer, err = wait[M](ctx, n, c, answerWait+time.Since(began)/4, most); err == nil && good(answer) {
				return answer, nil
			} else if err == nil {
				err = fmt.Errorf("%s: its answer is not what is sealed", *server)
			} else if most.note(err, time.Since(asked)) {
				began = time.Now()
			}
			if err := sleep(ctx, pollEvery); err != nil {
				return answer, err
			}
		}
		candidates := n.candidates()
		if len(candidates) == 0 || time.Since(began) > n.Patience {
			return answer, fmt.Errorf("the checkpoint is unavailable: %w", err)
		}
		*server = candidates[rand.IntN(len(candidates))]
	}
}
