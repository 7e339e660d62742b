package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// A pipe's reader may outlive an audit that is killed, and would join half a record to the next run's first. So a pipe is
// given only what it takes in one step: up to atomicWrite bytes, or a longer record once there is room for all of it.

// tornIn names a file that exists while a pipe may have a part of a record that is longer than the pipe itself.
func tornIn(state string) string { return filepath.Join(state, "torn") }

// writeLong writes a record of more than atomicWrite bytes to a pipe.
func writeLong(pipe *os.File, record []byte, state string) (err error) {
	fits, err := awaitRoom(pipe, len(record))
	if err != nil {
		return &fs.PathError{Op: "write", Path: pipe.Name(), Err: err}
	}
	if !fits && state != "" {
		if err := os.WriteFile(tornIn(state), []byte(pipe.Name()), 0o600); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.Remove(tornIn(state))) }() // the write fails only if the reader has gone
	}
	_, err = pipe.Write(record)
	return err
}

func checkUntorn(state string) error {
	if state == "" {
		return nil
	}
	pipe, err := os.ReadFile(tornIn(state))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("the last audit was killed while it wrote a record that the pipe %s cannot hold at once: "+
		"have its reader drop any unfinished record and open the pipe anew, and then delete %s", pipe, tornIn(state))
}
