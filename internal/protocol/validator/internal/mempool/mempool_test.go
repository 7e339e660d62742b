package mempool

import "testing"

func TestTheShareIsWhatAllCouldHaveHad(t *testing.T) {
	for name, c := range map[string]struct {
		share int
		asked []int
		next  int
	}{
		"nobody asks":                    {100, nil, 200},
		"all ask for too much":           {900, []int{900, 900, 900, 900}, 250},
		"the modest leave the rest":      {900, []int{900, 50, 900, 50}, 450},
		"it grows into the unused room":  {200, []int{200, 200, 200, 200}, 250},
		"it never grows beyond the room": {900, []int{10}, 1000},
	} {
		if next := fairShare(c.share, 1000, c.asked); next != c.next {
			t.Errorf("%s: a share of %d becomes %d, not %d", name, c.share, next, c.next)
		}
	}
}
