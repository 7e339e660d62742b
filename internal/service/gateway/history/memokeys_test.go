package history

import "testing"

func TestThePositionsOfMemoKeysOutlastARestart(t *testing.T) {
	f, dir := newFixture(10, 1), t.TempDir()
	for range 12 {
		f.seal(10, 5)
	}
	blocks := f.sealer.Blocks
	s := f.open(t, dir)
	for i, block := range blocks {
		if i == len(blocks)-1 {
			must(t, s.Close())
			s = f.open(t, dir)
		}
		news := newsOf(block)
		news.Cursor.Tip.MemoKeys.Count = uint32(20 * i)
		must(t, s.Append(news))
	}
	defer s.Close()
	for i, block := range blocks[1:] {
		if got := s.MemoChangesBefore(block.Header.Position); got > 20*i || got <= 20*i-markEvery {
			t.Errorf("it knows %d of the %d changes before height %d", got, 20*i, block.Header.Height)
		}
		if got, made := s.MemoChangesThrough(block.Header.Position), 20*(i+1); got < made || got >= made+markEvery && i+2 < len(blocks) {
			t.Errorf("it allows for %d changes through height %d, which has %d", got, block.Header.Height, made)
		}
	}
	for _, block := range blocks {
		must(t, s.Append(newsOf(block)))
	}
	if got := s.MemoChangesBefore(s.Position()); got != 0 {
		t.Errorf("%d changes are left of another log", got)
	}
}
