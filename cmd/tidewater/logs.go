package main

import (
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"github.com/tidewater-ledger/tidewater/internal/runtime/logsink"
)

// stderr takes every command's logs and progress. serverStdout takes what a server prints, which is no result that anyone must get.
var stderr, serverStdout = detach(os.Stderr), detach(os.Stdout)

// detach returns a way to write to a standard stream, whose reader can then neither hold up nor end the program.
func detach(stream *os.File) *logsink.Sink {
	// Go turns a broken pipe into a fatal SIGPIPE on descriptors 1 and 2, and into an error on any other.
	if fd, err := unix.FcntlInt(stream.Fd(), unix.F_DUPFD_CLOEXEC, 3); err == nil {
		stream = os.NewFile(uintptr(fd), stream.Name())
	}
	return logsink.New(stream, func(lost int) { slog.Warn("the log's reader was stalled or gone, and has missed lines", "lines", lost) })
}
