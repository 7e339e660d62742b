package store

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
)

const (
	// A patrol reads patrolPace bytes a second, and a block counts for at least patrolBlock. The next begins after patrolPause.
	patrolPace, patrolBlock = 2 << 20, 16 << 10
	patrolPause             = 10 * time.Minute
	// checkpointPause is short, since a checkpoint usually lives for minutes.
	checkpointPause = time.Minute
)

// patrol reads every block and page from the disk again and again, so that rot becomes a hole while others still have copies.
// A read notes for itself what it finds damaged, or cannot read.
func (s *scrubber) patrol() {
	for s.pause(patrolPause); s.Err() == nil; s.pause(patrolPause) {
		s.tree.doubtIfChecked() // the scrub does the reading
		var last *segment
		top, reopening := s.Height(), s.newReopening()
		for height, g := s.blocks.nextHeld(1); g != nil && height <= top && s.Err() == nil; height, g = s.blocks.nextHeld(height + 1) {
			if g != last {
				s.blocks.dir.uncache(g.name())
			}
			size := patrolBlock
			if b, err := s.Block(height); err == nil {
				size = max(size, catchup.BlockSize(b))
				reopening.take(b)
			}
			last = g
			s.restPatrol(size)
		}
		reopening.finish()
		for _, id := range s.profiles.indexed() {
			if s.Err() != nil {
				return
			}
			_ = s.profiles.check(id)
			s.restPatrol(pageBytes)
		}
	}
}

func (s *scrubber) restPatrol(bytes int) { s.pause(time.Duration(bytes) * time.Second / patrolPace) }
