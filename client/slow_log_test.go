package client

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The log answers everything after the same time, however much it is given. So there is no backlog, and a third of MaxPending is enough.
func TestALogThatIsSlowAndKeepsUpIsGivenTheWholeLoad(t *testing.T) {
	const step, each, steps = 100 * time.Millisecond, 10_000, 90
	for _, wait := range []time.Duration{time.Second, 3 * time.Second} {
		t.Run(wait.String(), func(t *testing.T) {
			l := &loop{Client: new(Client), open: map[uint64]*submission{}}
			l.inbox.most = 1 << 20
			l.inbox.follow(room{transit: wait}) // as the writer has measured it
			now, entries, answers := time.Unix(1000, 0), make([]ledger.Entry, each), make([]writer.Answer, each)
			answered := uint64(0)
			for range steps {
				for now = now.Add(step); answered < l.submitted && now.Sub(l.open[answered+1].at) >= wait; l.answer(answers) {
					answered++
					for i := range answers {
						answers[i] = writer.Answer{Request: answered, Index: i}
					}
				}
				l.answer(nil)
				if err := l.inbox.put(now, nil, nil, entries, func(int, Result) {}); err != nil && !errors.Is(err, ErrOverloaded) {
					t.Fatal(err)
				}
				for _, s := range l.inbox.swap(mail{}).submissions {
					l.submitted++
					l.open[l.submitted] = &s
				}
			}
			if l.submitted != steps {
				t.Errorf("it accepts %d%% of 100,000 entries a second", 100*l.submitted/steps)
			}
		})
	}
}
