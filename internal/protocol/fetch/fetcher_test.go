package fetch_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/fetch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const piece = 64 << 10

// world is a fetcher among twelve sources, which answer with zeros unless they lie.
type world struct {
	*fetch.Fetcher
	now      time.Time
	serve    func(ledger.ValidatorID) (data []byte, after time.Duration)
	underWay []answer
	asked    map[ledger.ValidatorID]int
	liars    []ledger.ValidatorID
	most     int // of the bytes that were under way at once
}

type answer struct {
	*wire.Chunk
	from ledger.ValidatorID
	at   time.Time
}

func newWorld(serve func(ledger.ValidatorID) ([]byte, time.Duration)) *world {
	return worldOf(serve, false)
}

func worldOf(serve func(ledger.ValidatorID) ([]byte, time.Duration), urgent bool) *world {
	w := &world{now: testnet.Start, serve: serve, asked: map[ledger.ValidatorID]int{}}
	w.Fetcher = fetch.New(fetch.Config{
		Host: w, Random: rand.New(rand.NewPCG(1, 2)), Roster: testnet.New(testnet.Shape{Committees: 1, Size: 13, Regions: 1}).Roster,
		Timeout: 250 * time.Millisecond, Pause: 25 * time.Millisecond, Window: 8, Urgent: urgent,
	})
	return w
}

func (w *world) Ask(peer ledger.ValidatorID, _ func(uint64) wire.Message) (number uint64) {
	w.asked[peer]++
	data, after := w.serve(peer)
	number = uint64(peer)<<32 | uint64(w.asked[peer])
	w.underWay = append(w.underWay, answer{&wire.Chunk{Request: number, Data: data}, peer, w.now.Add(after)})
	bytes := 0
	for _, a := range w.underWay {
		bytes += len(a.Data)
	}
	w.most = max(w.most, bytes)
	return number
}

func (*world) Wake(time.Time) {} // it is stepped every millisecond

func (w *world) Lied(peer ledger.ValidatorID, _ error) { w.liars = append(w.liars, peer) }

// want adds tasks of some bytes each, which may come in parts.
func (w *world) want(tasks, bytes int, among func(ledger.ValidatorID) bool) {
	for range tasks {
		lacking := bytes
		w.Add(&fetch.Task{Among: among, Size: func() int { return lacking }, Accept: func(_ ledger.ValidatorID, m wire.Message) (fetch.Verdict, error) {
			data := m.(*wire.Chunk).Data
			if data[0] != 0 {
				return fetch.Verdict{}, errors.New("false")
			}
			lacking -= len(data)
			return fetch.Verdict{Bytes: len(data), Done: lacking <= 0}, nil
		}})
	}
}

func (w *world) run(pace int) time.Duration {
	began := w.now
	for ; !w.Idle() && w.now.Sub(began) < time.Minute; w.now = w.now.Add(time.Millisecond) {
		w.underWay = slices.DeleteFunc(w.underWay, func(a answer) bool {
			if !w.now.Before(a.at) {
				w.Receive(w.now, a.from, a.Request, a.Chunk)
			}
			return !w.now.Before(a.at)
		})
		w.Step(w.now, pace)
	}
	return w.now.Sub(began)
}

func honest(size int) func(ledger.ValidatorID) ([]byte, time.Duration) {
	data := make([]byte, size)
	return func(ledger.ValidatorID) ([]byte, time.Duration) { return data, 20 * time.Millisecond }
}

func TestAThirdOfTheSourcesCostLittleWhateverTheyDo(t *testing.T) {
	const pieces, alone = 4000, 4000 / 8 * 20 * time.Millisecond
	for name, c := range map[string]struct {
		data  []byte
		after time.Duration
		lies  bool
	}{
		"quick to give little": {data: make([]byte, piece/64), after: time.Millisecond},
		"crawling":             {data: make([]byte, piece), after: 200 * time.Millisecond},
		"silent":               {data: make([]byte, piece), after: time.Hour},
		"false":                {data: []byte{1}, after: time.Millisecond, lies: true},
	} {
		good := honest(piece)
		w := newWorld(func(id ledger.ValidatorID) ([]byte, time.Duration) {
			if id%3 == 0 {
				return c.data, c.after
			}
			return good(id)
		})
		w.want(pieces, piece, nil)
		took, wasted := w.run(1<<30), w.asked[3]+w.asked[6]+w.asked[9]+w.asked[12]
		if took > alone*6/5 || wasted > pieces/10 {
			t.Errorf("%s: it took %v where the honest alone need %v, and sent them %d requests", name, took, alone, wasted)
		}
		if (len(w.liars) > 0) != c.lies || slices.ContainsFunc(w.liars, func(id ledger.ValidatorID) bool { return id%3 != 0 }) {
			t.Errorf("%s: it shunned %v", name, w.liars)
		}
	}
}

func TestLargeAnswersKeepToThePaceAndFormNoLongQueue(t *testing.T) {
	const size, pace = 1 << 20, 20 << 20
	w := newWorld(honest(size))
	if w.want(100, size, nil); (w.run(pace) - 5*time.Second).Abs() > 100*time.Millisecond {
		t.Errorf("100 MiB took %v", w.now.Sub(testnet.Start))
	}
	if w.want(100, size, nil); w.run(1<<40) > time.Second || w.most != 4*size {
		t.Errorf("%d bytes were under way at once", w.most)
	}
}

// Each source needs 0.7 s for an answer, and the link carries one answer at a time.
func TestAnUrgentFetcherFillsAWideLinkFromSlowSourcesAndQueuesLittleOnANarrowOne(t *testing.T) {
	const size, serving = 4 << 20, 700 * time.Millisecond
	fetchAll := func(answers int, carrying time.Duration, urgent bool) (took time.Duration, queued int) {
		var w *world
		data, free := make([]byte, size), testnet.Start
		w = worldOf(func(ledger.ValidatorID) ([]byte, time.Duration) {
			free = slices.MaxFunc([]time.Time{free, w.now.Add(serving)}, time.Time.Compare).Add(carrying)
			return data, free.Sub(w.now)
		}, urgent)
		w.want(answers, size, nil)
		return w.run(1 << 30), w.most / size
	}
	usual, _ := fetchAll(140, 30*time.Millisecond, false)
	if took, _ := fetchAll(140, 30*time.Millisecond, true); took > usual/2 {
		t.Errorf("on a wide link it took %v, against %v", took, usual)
	}
	usual, usualQueue := fetchAll(10, 2*time.Second, false)
	if took, queued := fetchAll(10, 2*time.Second, true); took > usual || queued > usualQueue {
		t.Errorf("on a narrow link it took %v with %d answers under way, against %v with %d", took, queued, usual, usualQueue)
	}
}

func TestATaskWhoseOnlySourceIsSilentHoldsUpNoOthers(t *testing.T) {
	good := honest(piece)
	w := newWorld(func(id ledger.ValidatorID) ([]byte, time.Duration) {
		if id == 1 {
			return nil, time.Hour
		}
		return good(id)
	})
	w.want(6, piece, func(id ledger.ValidatorID) bool { return id == 1 })
	w.want(50, piece, func(id ledger.ValidatorID) bool { return id == 2 })
	if w.run(1 << 30); len(w.asked) != 2 || w.asked[2] != 50 {
		t.Errorf("it asked %v", w.asked)
	}
}
