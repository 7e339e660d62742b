package accesslog

import (
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxQueued   = 32 << 20        // bytes; beyond that, lines are lost and submissions refused
	patience    = 5 * time.Second // for a write that hangs
	reopenEvery = time.Second     // so that a rotation needs no signal
	remindEvery = 30 * time.Second

	// Lines of requests with no token are few, or anyone could fill the disk, and so stop payments.
	strangersPerSecond, strangersAtOnce = 1, 1000
)

// File is an access log. One goroutine writes all the lines that have gathered at once. It is safe for concurrent use.
type File struct {
	path      string
	log       *slog.Logger
	strangers *rate.Limiter
	reminders rate.Sometimes
	lost      atomic.Uint64
	work      chan struct{} // has a value while next has lines
	closed    chan struct{}

	mu   sync.Mutex
	next *batch

	// Only run uses these.
	out    *os.File // nil after an error
	opened time.Time
}

type batch struct {
	text  []byte
	lines uint64
	err   error
	done  chan struct{}
}

// Open appends to a file, which it makes if there is none.
func Open(path string, log *slog.Logger) (*File, error) {
	f := &File{
		path: path, log: log, strangers: rate.NewLimiter(strangersPerSecond, strangersAtOnce), reminders: rate.Sometimes{Interval: remindEvery},
		work: make(chan struct{}, 1), closed: make(chan struct{}), next: &batch{done: make(chan struct{})},
	}
	if err := f.open(); err != nil {
		return nil, err
	}
	go f.run()
	return f, nil
}

// Close writes what is queued. Later submissions are refused.
func (f *File) Close() {
	f.write(nil)
	close(f.closed)
}

// Lost returns how many lines have not been written.
func (f *File) Lost() uint64 { return f.lost.Load() }

func (f *File) admitStranger() bool {
	admitted := f.strangers.Allow()
	if !admitted {
		f.lost.Add(1)
	}
	return admitted
}

// add queues a line, and returns its batch, or nil if there is no room.
func (f *File) add(line []byte) *batch {
	f.mu.Lock()
	defer f.mu.Unlock()
	b := f.next
	if len(b.text) > maxQueued {
		f.lost.Add(1)
		f.complain("its disk or reader is too slow")
		return nil
	}
	if b.text, b.lines = append(b.text, line...), b.lines+1; b.lines == 1 {
		f.work <- struct{}{}
	}
	return b
}

// write reports whether the system has taken a line.
func (f *File) write(line []byte) bool {
	b := f.add(line)
	if b == nil {
		return false
	}
	select {
	case <-b.done:
		return b.err == nil
	case <-time.After(patience):
		f.complain("a write hangs")
		return false
	}
}

func (f *File) complain(cause any) {
	f.reminders.Do(func() {
		f.log.Error("the access log cannot be written, so submissions get 503", "file", f.path, "error", cause)
	})
}

func (f *File) run() {
	defer f.release()
	for spare := []byte(nil); ; {
		select {
		case <-f.closed:
			return
		case <-f.work:
		}
		f.mu.Lock()
		b := f.next
		f.next = &batch{text: spare[:0], done: make(chan struct{})}
		f.mu.Unlock()
		if b.err = f.flush(b.text); b.err != nil {
			f.release()
			f.lost.Add(b.lines)
			f.complain(b.err)
		}
		spare = b.text
		close(b.done)
	}
}

func (f *File) flush(text []byte) error {
	if f.out == nil || time.Since(f.opened) >= reopenEvery {
		if err := f.open(); err != nil {
			return err
		}
	}
	_, err := f.out.Write(text)
	return err
}

// open keeps the last file open until it has the next, or the reader of a pipe would see its end.
func (f *File) open() error {
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE|syscall.O_NONBLOCK, 0o600)
	if err != nil {
		return err
	}
	f.release()
	f.out, f.opened = out, time.Now()
	if f.endsInMidLine() {
		_, err = out.WriteString("\n")
	}
	return err
}

// endsInMidLine finds what a crash or a full disk has left, which would spoil the next line too.
func (f *File) endsInMidLine() bool {
	info, err := f.out.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return false
	}
	in, err := os.Open(f.path)
	if err != nil {
		return false
	}
	defer in.Close()
	var last [1]byte
	_, err = in.ReadAt(last[:], info.Size()-1)
	return err == nil && last[0] != '\n'
}

func (f *File) release() {
	if f.out != nil {
		f.out.Close()
		f.out = nil
	}
}
