package logsink

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(line []byte) (int, error) { return f(line) }

func TestAStalledReaderCostsOnlyWholeLinesAndIsToldHowMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, fit, extra = 1024, maxQueued / 1024, 50
		var got, want bytes.Buffer
		awake, lost := make(chan struct{}), 0
		sink := New(writerFunc(func(line []byte) (int, error) { <-awake; return got.Write(line) }), func(n int) { lost += n })
		began := time.Now()
		for i := range fit + extra {
			fmt.Fprintf(io.MultiWriter(sink, &want), "%*d\n", size-1, i)
			sink.Flush()
		}
		if waited := time.Since(began); waited != patience {
			t.Errorf("the writer waited %v in all", waited)
		}
		close(awake)
		synctest.Wait()
		if !bytes.Equal(got.Bytes(), want.Bytes()[:fit*size]) || lost != extra {
			t.Errorf("the reader got %d bytes, and was told of %d lost lines", got.Len(), lost)
		}
	})
}

func TestFlushWaitsForASlowReaderAndFailedWritesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got strings.Builder
		lost := 0
		sink := New(writerFunc(func(line []byte) (int, error) {
			if time.Sleep(patience / 2); string(line) == "b" {
				return 0, syscall.ENOSPC
			}
			return got.Write(line)
		}), func(n int) { lost += n })
		for _, line := range []byte("abcde") {
			sink.Write([]byte{line})
		}
		sink.Flush()
		if synctest.Wait(); got.String() != "acde" || lost != 1 {
			t.Errorf("the reader got %q, and was told of %d lost lines", &got, lost)
		}
	})
}
