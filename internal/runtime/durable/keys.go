package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"syscall"
)

// ErrKey is the refusal to write over a key, which nothing could make again.
var ErrKey = errors.New("holds a secret key, and is left as it is")

// keyText matches one of Tidewater's key files, even if an editor has spoilt it, or a private key in PEM. Nothing that a user has
// put into an export may pass for a key. So after other text, it takes more of a key than a reference has room for, and a binary file has none.
var keyText = regexp.MustCompile(`(?s)^[\s\x{feff}]*((-----BEGIN |Bag Attributes).*)?` + pemStart + `|^[^\x00]*(` +
	`"seed"\s*:\s*"[[:xdigit:]]{64}|"pkcs11"\s*:\s*"pkcs11:|` + pemStart + `\s*\n\s*(Proc-Type:.*DEK-Info:.*)?[\w+/]{60})`)

const pemStart = `-----BEGIN [A-Z ]*PRIVATE KEY-----`

// keyWithin is how much of a file is searched.
const keyWithin = 32 << 10

// SpareKey fails if a path leads to a file that holds a key, or that cannot be read and so may hold one.
func SpareKey(path string) error {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	} else if err != nil || !info.Mode().IsRegular() {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	start, err := io.ReadAll(io.LimitReader(file, keyWithin))
	if bytes.HasPrefix(start, []byte("\xff\xfe")) || bytes.HasPrefix(start, []byte("\xfe\xff")) { // UTF-16, and a key is all ASCII
		start = bytes.ReplaceAll(start[2:], []byte{0}, nil)
	}
	if keyText.Match(start) {
		return fmt.Errorf("%s %w", path, ErrKey)
	}
	return err
}
