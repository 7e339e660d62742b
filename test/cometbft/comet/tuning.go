package comet

import (
	"slices"
	"time"

	"github.com/cometbft/cometbft/config"
)

// Tuning is the settings that were worth varying. The defaults are the best that were found.
type Tuning struct {
	Stock       bool          `help:"Leave CometBFT's own settings as they come, but for timeout_commit."`
	Links       []int         `default:"1,6" help:"Validator i connects to i+k for each k, and so has twice as many peers. 0 is a full mesh."`
	Flood       bool          `help:"Send each bundle to one validator and let mempools gossip, not to the next proposers."`
	Commit      time.Duration `default:"0s" help:"timeout_commit."`
	GossipSleep time.Duration `default:"3ms" help:"peer_gossip_sleep_duration."`
	Intraloop   time.Duration `default:"0s" help:"peer_gossip_intraloop_sleep_duration."`
	Flush       time.Duration `default:"2ms" help:"flush_throttle_timeout."`
	PacketKiB   int           `name:"packet-kib" default:"64" help:"max_packet_msg_payload_size."`
	BlockMiB    int64         `name:"block-mib" default:"16" help:"The largest block."`
	Database    string        `default:"pebbledb" enum:"pebbledb,goleveldb" help:"db_backend."`
	Threads     int           `default:"4" help:"GOMAXPROCS of each validator."`
	GC          int           `name:"gc" default:"400" help:"GOGC of each validator."`
}

// dials reports whether validator i of n opens a connection to j.
func (t *Tuning) dials(i, j, n int) bool {
	if slices.Contains(t.Links, 0) {
		return i < j
	}
	return i != j && slices.ContainsFunc(t.Links, func(k int) bool { return (i+k)%n == j })
}

// apply changes nothing that bears on safety: the consensus log, the signer's state and the block store
// are all synced as usual.
func (t *Tuning) apply(c *config.Config) {
	c.Consensus.TimeoutCommit, c.Mempool.Broadcast = t.Commit, t.Flood
	if t.Stock {
		return
	}
	c.DBBackend, c.TxIndex.Indexer, c.Storage.DiscardABCIResponses = t.Database, "null", true
	c.Consensus.PeerGossipSleepDuration, c.Consensus.PeerGossipIntraloopSleepDuration = t.GossipSleep, t.Intraloop
	c.P2P.FlushThrottleTimeout, c.P2P.MaxPacketMsgPayloadSize = t.Flush, t.PacketKiB<<10
	c.P2P.SendRate, c.P2P.RecvRate = 10<<30, 10<<30
	c.Mempool.Recheck, c.Mempool.Size, c.Mempool.CacheSize = false, 100_000, 200_000
	c.Mempool.MaxTxsBytes = 1 << 30
}
