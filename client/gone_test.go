package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const falseReturns, eachRoundTrip = 1000, 100 * time.Millisecond

// clientWithOldBlocks has validators that give only an error for each, and tells how often they have been asked.
func clientWithOldBlocks(t *testing.T, answer error) (_ *Client, questions <-chan int) {
	c := idleClient(t)
	c.inputs, c.progress.Position = make(chan func(*loop), 2*fetchesAtOnce), 2*falseReturns
	l, asked := newLoop(c, writer.Config{Founding: c.Roster(), Index: newMemoryIndex()}), make(chan int)
	go func() {
		for count, tick := 0, time.Tick(eachRoundTrip); ; {
			select {
			case input := <-c.inputs:
				input(l)
			case <-tick:
				for _, reader := range l.readers {
					reader <- writer.Reply{Err: answer, Foreign: writer.Foreign{After: uint64(count), Through: uint64(count + 1)}}
					count++
				}
				clear(l.readers)
			case asked <- count:
			case <-t.Context().Done():
				return
			}
		}
	}()
	return c, asked
}

// judgeFalseReturns names a payment in each of many blocks, for which validators have only an error.
func judgeFalseReturns(t *testing.T, answer, want error) (questions int) {
	c, asked := clientWithOldBlocks(t, answer)
	payments := make([]uint64, falseReturns)
	for i := range payments {
		payments[i] = uint64(i + 1)
	}
	for i, payment := range payments {
		c.fetchAhead(payment, payments[i+1:])
		if is, err := c.IsReturn(t.Context(), &ledger.Logged{Position: falseReturns + payment, Entry: ledger.Entry{Returns: payment}}); is || !errors.Is(err, want) {
			t.Fatal(is, err)
		}
	}
	return <-asked
}

func TestReturnsOfPaymentsThatAreGoneAreJudgedSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		judgeFalseReturns(t, ErrGone, ErrGone)
		if trips := int(time.Since(began) / eachRoundTrip); trips > falseReturns/10 {
			t.Errorf("%d took %d round trips", falseReturns, trips)
		}
	})
}

func TestFalseReturnsCannotHaveEveryOldBlockRead(t *testing.T) {
	var questions int
	synctest.Test(t, func(t *testing.T) { questions = judgeFalseReturns(t, ErrForeignEntry, nil) })
	expected.Require(t, questions <= falseReturns/10, "%d false returns cost %d questions", falseReturns, questions)
}
