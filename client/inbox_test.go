package client

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestOnlyABacklogThatIsBothLargeAndLateRefusesMore(t *testing.T) {
	l := &loop{Client: new(Client), open: map[uint64]*submission{}}
	l.inbox.most = 8 * leastWhileLate
	now := time.Unix(1000, 0)
	submit := func(when string, count int, want error) {
		t.Helper()
		if err := l.inbox.put(now, nil, nil, make([]ledger.Entry, count), func(int, Result) {}); !errors.Is(err, want) {
			t.Fatalf("%s: %v, and not %v", when, err, want)
		}
		for _, s := range l.inbox.swap(mail{}).submissions {
			l.submitted++
			l.open[l.submitted] = &s
		}
		l.answer(nil)
	}
	answer := func(request uint64) {
		answers := make([]writer.Answer, l.open[request].count)
		for i := range answers {
			answers[i] = writer.Answer{Request: request, Index: i}
		}
		l.answer(answers)
		l.answer(nil)
	}

	submit("at first", leastWhileLate, nil)
	now = now.Add(lateAfter)
	submit("in a burst", leastWhileLate, nil)
	now = now.Add(time.Second)
	submit("once the first is late", 1, ErrOverloaded)
	answer(1)
	submit("once the late one is answered", 1, nil)
	now = now.Add(time.Hour)
	submit("once the second is late", 1, ErrOverloaded)
	answer(2)
	submit("behind one late entry", 1, nil)
	answer(3)
	answer(4)
	now = now.Add(time.Hour)
	submit("after an idle hour", l.inbox.most-1, nil)
	submit("up to the bound", 1, nil)
	submit("beyond the bound", 1, ErrOverloaded)
}
