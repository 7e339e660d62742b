package tokens

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// Load reads a token file.
func Load(path string) ([]Grant, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	grants, err := Parse(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return grants, nil
}

// Add makes a token and puts its grant in a file, which need not exist yet.
func Add(path, name string, scopes ...Scope) (token string, err error) {
	token, grant, err := New(name, scopes...)
	if err != nil {
		return "", err
	}
	return token, edit(path, func(lines []string) ([]string, error) {
		if slices.ContainsFunc(lines, named(name)) {
			return nil, fmt.Errorf("there is a token named %s already; choose another name, or revoke that one", name)
		}
		return append(lines, grant.Line()), nil
	})
}

// Revoke takes a grant out of a file.
func Revoke(path, name string) error {
	return edit(path, func(lines []string) ([]string, error) {
		if !validName.MatchString(name) || !slices.ContainsFunc(lines, named(name)) {
			return nil, fmt.Errorf("%s has no token named %s", path, name)
		}
		return slices.DeleteFunc(lines, named(name)), nil
	})
}

func named(name string) func(line string) bool {
	return func(line string) bool {
		words := strings.Fields(line)
		return len(words) > 0 && words[0] == name
	}
}

// edit changes the file, and keeps its comments. Edits take turns, since otherwise adding one token could bring back
// another that was being revoked. The file holds no secret, so a gateway that runs as another user may read a new one.
func edit(path string, change func(lines []string) ([]string, error)) error {
	if target, err := filepath.EvalSymlinks(path); err == nil { // so that edits through a link take the same lock
		path = target
	}
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	old, err := os.ReadFile(path)
	isNew := errors.Is(err, os.ErrNotExist)
	if err != nil && !isNew {
		return err
	}
	var lines []string
	for line := range strings.Lines(strings.TrimPrefix(string(old), byteOrderMark)) {
		lines = append(lines, strings.TrimSuffix(line, "\n")+"\n")
	}
	lines, err = change(lines)
	if err != nil {
		return err
	}
	text := strings.Join(lines, "")
	if _, err := Parse(text); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if isNew {
		return durable.WriteFile(path, []byte(text), 0o644)
	}
	return overwrite(path, text, len(old))
}

// overwrite writes in place, since a gateway that has the file by a mount or a hard link would never see a replacement.
// Empty lines cover the rest of the old text, so the file is valid even if it is never truncated.
func overwrite(path, text string, oldLength int) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err = file.WriteString(text + strings.Repeat("\n", max(0, oldLength-len(text)))); err != nil {
		return errors.Join(err, file.Truncate(int64(oldLength)), file.Close()) // a full disk may have taken half a line
	}
	return errors.Join(file.Truncate(int64(len(text))), file.Sync(), file.Close())
}
