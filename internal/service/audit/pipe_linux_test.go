package audit

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
)

// piping writes lines of the given lengths to a new pipe, and returns its other end and the outcome.
func piping(t *testing.T, state string, lengths ...int) (*os.File, <-chan error) {
	path := filepath.Join(t.TempDir(), "pipe")
	reader, held := newPipe(t, path)
	o, err := openOutput(path, extent{})
	if err := errors.Join(err, held.Close()); err != nil {
		t.Fatal(err)
	}
	o.state = state
	done := make(chan error, 1)
	go func() {
		for _, length := range lengths {
			o.write(append(make([]byte, length-1), '\n'))
		}
		done <- o.close()
	}()
	return reader, done
}

// One read takes all that a pipe holds, which is what a kill at that moment would have left.
func TestAPipeNeverHoldsHalfARecord(t *testing.T) {
	var lengths []int
	for i := range 20_000 {
		lengths = append(lengths, 30+i%41)
	}
	for i := range 60 {
		lengths = append(lengths, 4000+10*i, 70, 4097+i*i*60)
	}
	reader, done := piping(t, "", lengths...)
	lines := 0
	for held := make([]byte, 2*largestPipe); ; time.Sleep(2 * time.Millisecond) {
		n, err := reader.Read(held)
		if err != nil {
			break
		} else if held[n-1] != '\n' {
			t.Fatalf("after %d records, the pipe ends inside one", lines)
		}
		lines += bytes.Count(held[:n], []byte("\n"))
	}
	if err := <-done; err != nil || lines != len(lengths) {
		t.Errorf("%d records of %d came: %v", lines, len(lengths), err)
	}
}

func TestAWaitForRoomEndsWhenTheReaderLeaves(t *testing.T) {
	lengths := make([]int, 1000)
	for i := range lengths {
		lengths[i] = 2 * atomicWrite
	}
	reader, done := piping(t, "", lengths...)
	time.Sleep(20 * time.Millisecond)
	reader.Close()
	if err := <-done; !errors.Is(err, syscall.EPIPE) {
		t.Error(err)
	}
}

func TestNothingIsJoinedToARecordThatWasLongerThanItsPipe(t *testing.T) {
	state, o := t.TempDir(), options(history(testnet.Shape{}, 2))
	reader, done := piping(t, state, 3*largestPipe)
	_, err := reader.Read(make([]byte, 1))
	o.State = t.TempDir()
	if err := errors.Join(err, os.CopyFS(o.State, os.DirFS(state))); err != nil { // as a kill would leave it
		t.Fatal(err)
	}
	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "unfinished record") {
		t.Errorf("the next audit gave %v", err)
	}
	_, err = io.Copy(io.Discard, reader)
	if err := errors.Join(err, <-done); err != nil {
		t.Fatal(err)
	}
	o.State = state
	run(t, o)
}
