package shares

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
)

// Three validators that have their disks come late. Between them they have enough shares of what was lost.
func TestLateDisksBringBackAStretchThatWasLostWithItsDescriptors(t *testing.T) {
	f := newFleet(t, 4, 7)
	placed := f.byPlace()
	late, disks := placed[:3], []Disk{placed[0], placed[1], placed[2]}
	lost := f.loseAStretch(rand.New(rand.NewPCG(0, 0)), placed[3:])
	salvageable := func() (blocks int) {
		for salvage, height := f.code.NewSalvage(disks), lost.First; height <= lost.Last; height++ {
			if b, err := salvage.Block(0, height); err == nil && b != nil {
				blocks++
			}
		}
		return blocks
	}
	for _, m := range late {
		m.down = true
	}
	before := salvageable()
	f.restartLog()
	f.run(50 * time.Second)
	for _, m := range late {
		m.start(m.Retention)
	}
	f.run(30 * time.Second)
	if after := salvageable(); after < before || !f.readsAll(placed[3], lost.Last) {
		t.Errorf("of %d lost blocks, the late disks had %d, and now have %d", lost.Last-lost.First+1, before, after)
	}
}

func TestImportedBlocksHealAStretchThatWasLostWithItsDescriptors(t *testing.T) {
	f := newFleet(t, 4, 4)
	f.loseAStretch(rand.New(rand.NewPCG(0, 0)), f.members)
	f.restartLog()
	f.run(50 * time.Second)
	for _, m := range f.members {
		m.lost = catchup.Span{}
	}
	f.run(30 * time.Second)
	if s := f.members[0].Status(); s.Unchecked > 0 {
		t.Errorf("with every block back, it has %+v", s)
	}
}
