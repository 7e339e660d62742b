package validator

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

// Every validator keeps each block, or its share of it, for good.
func TestAnIdleLogHardlyGrows(t *testing.T) {
	c := newCluster(t, testnet.Shape{Committees: 1, EpochRounds: 1200})
	c.commit(c.writer.Bundle(testnet.Transfer(1, "0:1", "1:1", 1)))
	height := c.log.Height()
	c.run(time.Minute)
	expected.Require(t, c.log.Height()-height <= 2, "%d blocks were sealed in an idle epoch", c.log.Height()-height)
}
