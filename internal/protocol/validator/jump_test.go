package validator

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// jump moves some running validators' clocks. Simulated times have no monotonic reading, so it also tells them.
func (c *cluster) jump(nodes []*node, by time.Duration) {
	for _, v := range nodes {
		v.clock, v.wakeAt = v.clock+by, c.now
		v.env.Now = c.now.Add(v.clock)
		v.pace.SawJump(by)
	}
}

func TestClocksThatAreBrieflyFastDateNoHeader(t *testing.T) {
	c := newCluster(t, testnet.Shape{Committees: 1, Size: 4})
	c.jump(c.nodes, 24*time.Hour)
	if c.run(10 * time.Second); time.Unix(0, c.log.Time()).After(c.now) {
		t.Fatalf("the log is %v ahead", time.Unix(0, c.log.Time()).Sub(c.now))
	}
}

func TestATrueCorrectionOfAllClocksNeedsNoOperator(t *testing.T) {
	c := newCluster(t, testnet.Shape{Committees: 1, Size: 4})
	c.jump(c.nodes, time.Hour)
	c.run(time.Second)
	for id, v := range c.nodes { // their clocks have been corrected too
		v.processorsConsent(c.now.Add(v.clock), c.config(ledger.ValidatorID(id), 1).Nonce)
	}
	if took := c.until("a header has the new time", func() bool { return time.Unix(0, c.log.Time()).After(c.now) }); time.Second+took > 20*time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestAValidatorWhoseClockIsPutRightVotesAtOnce(t *testing.T) {
	c := newCluster(t, testnet.Shape{Committees: 1, Size: 4})
	c.nodes[0].pace.SawJump(time.Hour)
	if c.run(time.Second); !c.nodes[0].Status().Voting {
		t.Error("it doubts a clock that agrees with the log")
	}
}
