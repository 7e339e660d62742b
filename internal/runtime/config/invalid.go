package config

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
	"github.com/tidewater-ledger/tidewater/internal/runtime/hsm"
)

type invalidError struct{ error }

func (e invalidError) Unwrap() error { return e.error }

// invalid marks an error, unless it is nil, as one of configuration: only a person can mend it, so starting again is of no use.
func invalid(err error) error {
	if err == nil {
		return nil
	}
	return invalidError{err}
}

// IsInvalid reports whether an error is one of configuration. A supervisor that tried a wrong PIN again and again would also lock the token.
func IsInvalid(err error) bool {
	return errors.As(err, new(invalidError)) || errors.Is(err, hsm.ErrPIN) || errors.As(err, new(hsm.SettingError))
}

// CheckAddress refuses an address at which nothing could ever listen. It looks up no name, since that may fail only for now.
func CheckAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	return invalid(err)
}

// MakeDataDir makes sure that a path is a folder that this process can write. A full or failing disk is no error of configuration.
func MakeDataDir(path string) error {
	// Root may make it for a service's user, who must be able to pass through the folders above it.
	err := durable.MkdirAll(filepath.Dir(filepath.Clean(path)), 0o755)
	if err == nil {
		err = durable.MkdirAll(path, 0o700)
	}
	if err == nil {
		if err = unix.Access(path, unix.W_OK); err == nil {
			return nil
		}
		err = &fs.PathError{Op: "access", Path: path, Err: err}
	}
	err = fmt.Errorf("the data folder %s cannot be written: %w", path, err)
	if !durable.IsFault(err) {
		return invalid(err)
	}
	return err
}
