package accesslog

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

const (
	maxQueued     = 32 << 20    // bytes in each queue; beyond that, answers' lines are lost, or submissions refused
	answersAtOnce = 128 << 10   // bytes, so that a submission never waits behind more
	reopenEvery   = time.Second // so that a rotation needs no signal
	remindEvery   = 30 * time.Second

	// A write hangs after diskPatience, which leaves a standby its time. The reader of a pipe may well be slower.
	diskPatience, pipePatience = 1800 * time.Millisecond, 5 * time.Second

	// Lines of requests with no token are few, or anyone could fill the disk, and so stop payments.
	strangersPerSecond, strangersAtOnce = 1, 1000
)

// File is an access log. Submissions and answers have a queue each, from which one goroutine writes. It is safe for concurrent use.
type File struct {
	path      string
	log       *slog.Logger
	sync      func(*os.File) error
	patience  time.Duration
	strangers *rate.Limiter
	reminders rate.Sometimes
	lost      atomic.Uint64
	work      chan struct{} // has a value while a queue has lines
	closed    chan struct{}

	mu      sync.Mutex
	next    *batch // of submissions
	answers bytes.Buffer

	// Only run uses these.
	out     *os.File // nil after an error
	opened  time.Time
	regular bool // a pipe or a terminal cannot be synced
}

type batch struct {
	text   []byte
	drains bool // it waits for every answer
	err    error
	done   chan struct{}
}

// Open appends to a file, which it makes if there is none.
func Open(path string, log *slog.Logger) (*File, error) {
	f := &File{
		path: path, log: log, sync: (*os.File).Sync,
		strangers: rate.NewLimiter(strangersPerSecond, strangersAtOnce), reminders: rate.Sometimes{Interval: remindEvery},
		work: make(chan struct{}, 1), closed: make(chan struct{}), next: &batch{done: make(chan struct{})},
	}
	if err := f.open(); err != nil {
		return nil, err
	}
	if f.patience = pipePatience; f.regular {
		f.patience = diskPatience
	}
	go f.run()
	return f, nil
}

// Close writes what is queued. Later submissions are refused.
func (f *File) Close() {
	f.mu.Lock()
	last := f.next
	last.drains = true
	f.wake()
	f.mu.Unlock()
	f.await(last)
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

// add queues an answer's line, if there is room.
func (f *File) add(line []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.admit(f.answers.Len()) {
		f.answers.Write(line)
	}
}

// write reports whether a submission's line has been synced, or taken by a pipe.
func (f *File) write(line []byte) bool {
	f.mu.Lock()
	b := f.next
	admitted := f.admit(len(b.text))
	if admitted {
		b.text = append(b.text, line...)
	}
	f.mu.Unlock()
	return admitted && f.await(b)
}

// admit reports whether a queue of some length takes another line. The caller holds mu.
func (f *File) admit(queued int) bool {
	if queued > maxQueued {
		f.lost.Add(1)
		f.complain("its disk or reader is too slow")
		return false
	}
	f.wake()
	return true
}

func (f *File) wake() {
	select {
	case f.work <- struct{}{}:
	default:
	}
}

func (f *File) await(b *batch) bool {
	select {
	case <-b.done:
		return b.err == nil
	case <-time.After(f.patience):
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
	for text := []byte(nil); ; {
		select {
		case <-f.closed:
			return
		case <-f.work:
		}
		var b *batch
		b, text = f.take(text[:0])
		if b.err = f.flush(text); b.err != nil {
			f.release()
			f.lost.Add(uint64(bytes.Count(text, []byte("\n"))))
			f.complain(b.err)
		}
		close(b.done)
	}
}

// take appends the oldest answers to a text, and then all submissions.
func (f *File) take(text []byte) (*batch, []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	b := f.next
	f.next = &batch{done: make(chan struct{})}
	n := f.answers.Len()
	if n > answersAtOnce && !b.drains {
		n = answersAtOnce + bytes.IndexByte(f.answers.Bytes()[answersAtOnce:], '\n') + 1
		f.wake()
	}
	return b, append(append(text, f.answers.Next(n)...), b.text...)
}

func (f *File) flush(text []byte) error {
	if f.out == nil || time.Since(f.opened) >= reopenEvery {
		if err := f.open(); err != nil {
			return err
		}
	}
	if _, err := f.out.Write(text); err != nil || !f.regular {
		return err
	}
	return f.sync(f.out)
}

// open keeps the last file open until it has the next, or the reader of a pipe would see its end.
func (f *File) open() error {
	out, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE|syscall.O_NONBLOCK, 0o600)
	if err != nil {
		return err
	}
	f.release()
	f.out, f.opened = out, time.Now()
	info, err := out.Stat()
	if f.regular = err == nil && info.Mode().IsRegular(); !f.regular {
		return err
	}
	if info.Size() == 0 {
		if err := durable.SyncDir(filepath.Dir(f.path)); durable.IsFault(err) { // the folder need not be this user's to read
			return err
		}
	} else if f.endsInMidLine(info) {
		_, err = out.WriteString("\n")
	}
	return errors.Join(err, shareWith(unix.Stdout, info), shareWith(unix.Stderr, info))
}

// shareWith makes a standard stream append if it leads to the same file, where it would otherwise write over the lines.
func shareWith(stream int, file os.FileInfo) error {
	var theirs syscall.Stat_t
	ours := file.Sys().(*syscall.Stat_t)
	if same := syscall.Fstat(stream, &theirs) == nil && theirs.Dev == ours.Dev && theirs.Ino == ours.Ino; !same {
		return nil
	}
	_, err := unix.FcntlInt(uintptr(stream), unix.F_SETFL, unix.O_APPEND)
	return err
}

// endsInMidLine finds what a crash or a full disk has left, which would spoil the next line too.
func (f *File) endsInMidLine(info os.FileInfo) bool {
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
