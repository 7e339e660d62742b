package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/internal/validator"
)

// prober asks processes about themselves. A paused one accepts connections and says nothing, hence the
// timeout.
var prober = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{IdleConnTimeout: 5 * time.Second}}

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
	body, err := get(ctx, url)
	if err != nil {
		return nil, err
	}
	status := new(validator.Status)
	if err := json.Unmarshal(body, status); err != nil {
		return nil, fmt.Errorf("GET %s: %w", url, err)
	}
	return status, nil
}

// Statuses asks many validators at once. The status of one that does not answer is nil.
func Statuses(ctx context.Context, validators []Validator) []*validator.Status {
	statuses := make([]*validator.Status, len(validators))
	var group errgroup.Group
	group.SetLimit(64)
	for i := range validators {
		group.Go(func() error {
			statuses[i], _ = Status(ctx, validators[i].StatusURL)
			return nil
		})
	}
	_ = group.Wait() // no goroutine returns an error
	return statuses
}
