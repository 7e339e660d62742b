package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/runtime/dial"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// prober asks processes about themselves. A paused one accepts connections and says nothing, hence the
// timeout.
var prober = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{
	DialContext: dial.Context, IdleConnTimeout: 5 * time.Second, DisableCompression: true,
}}

func get(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := prober.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, 4<<20))
}

// Status asks a validator to describe itself.
func Status(ctx context.Context, url string) (*validator.Status, error) {
	return statusAs[validator.Status](ctx, url)
}

func statusAs[T any](ctx context.Context, url string) (*T, error) {
	body, err := get(ctx, url)
	if err != nil {
		return nil, err
	}
	status := new(T)
	if err := json.Unmarshal(body, status); err != nil {
		return nil, fmt.Errorf("GET %s: %w", url, err)
	}
	return status, nil
}

// Statuses asks many validators at once. The status of one that does not answer is nil.
func Statuses(ctx context.Context, validators []Validator) []*validator.Status {
	statuses := make([]*validator.Status, len(validators))
	_ = each(len(validators), func(i int) error {
		statuses[i], _ = Status(ctx, validators[i].StatusURL)
		return nil
	})
	return statuses
}

// CountReady counts the validators that vote, and those of them that also hold all that they should.
func CountReady(ctx context.Context, validators []Validator) (voting, complete int) {
	statuses := make([]*catchup.Status, len(validators))
	_ = each(len(validators), func(i int) error {
		statuses[i], _ = statusAs[catchup.Status](ctx, validators[i].StatusURL)
		return nil
	})
	for _, s := range statuses {
		if s != nil && s.Voting && s.Current {
			if voting++; s.Complete {
				complete++
			}
		}
	}
	return voting, complete
}

// Census counts validators by their statuses.
type Census struct {
	Validators int    `json:"validators"`
	Answering  int    `json:"answering"`
	Voting     int    `json:"voting"`
	Height     uint64 `json:"height"` // the highest, as are Position and Epoch
	Position   uint64 `json:"position"`
	Epoch      uint64 `json:"epoch"`
}

// Count takes a census.
func Count(statuses []*validator.Status) Census {
	c := Census{Validators: len(statuses)}
	for _, s := range statuses {
		if s == nil {
			continue
		}
		if c.Answering++; s.Voting && s.Current {
			c.Voting++
		}
		c.Height, c.Position, c.Epoch = max(c.Height, s.Height), max(c.Position, s.Position), max(c.Epoch, s.Epoch)
	}
	return c
}

func (c Census) String() string {
	return fmt.Sprintf("%d of %d validators answer and %d vote; height %d, epoch %d, position %d",
		c.Answering, c.Validators, c.Voting, c.Height, c.Epoch, c.Position)
}

// stragglerHeights is how many seals a start waits for validators that a quorum can do without.
const stragglerHeights = 10

// AwaitVoting returns when all of the validators vote, or when a quorum has sealed for a while without
// the rest. It shows each census to watch, which may end the wait with an error.
func AwaitVoting(ctx context.Context, validators []Validator, watch func(Census) error) error {
	var quorumAt *uint64
	interval := 100*time.Millisecond + time.Duration(len(validators))*2*time.Millisecond
	return poll(ctx, interval, func() (bool, error) {
		c := Count(Statuses(ctx, validators))
		if c.Voting >= ledger.Quorum(c.Validators) && quorumAt == nil {
			quorumAt = &c.Height
		}
		return c.Voting == c.Validators || quorumAt != nil && c.Height >= *quorumAt+stragglerHeights, watch(c)
	})
}
