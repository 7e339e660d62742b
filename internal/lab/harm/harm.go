// Package harm does to folders what backups, crashes and failing disks do, for tests. It knows nothing of the
// files' formats.
package harm

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// files lists the regular files under a folder, relative to it.
func files(dir string) ([]string, error) {
	var names []string
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			names = append(names, name)
		}
		return err
	})
	return names, err
}

// Copy copies a share of a folder's files over another, in a random order and with a pause before each. The source
// may be in use: as with cp, a file that has gone by its turn is left out.
func Copy(random *rand.Rand, to, from string, share float64, pause time.Duration) error {
	names, err := files(from)
	if err != nil {
		return err
	}
	for _, i := range random.Perm(len(names)) {
		if random.Float64() >= share {
			continue
		}
		time.Sleep(pause)
		data, err := os.ReadFile(filepath.Join(from, names[i]))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		target := filepath.Join(to, names[i])
		err = errors.Join(err, os.MkdirAll(filepath.Dir(target), 0o700), os.WriteFile(target, data, 0o600))
		if err != nil {
			return err
		}
	}
	return nil
}

// Restore fills an empty folder from one backup or from a mixture of several, and says what it did.
func Restore(random *rand.Rand, dir string, backups []string) (string, error) {
	story := "restored"
	for range 1 + random.IntN(3) {
		backup, share := random.IntN(len(backups)), []float64{1, 1, 1, 0.9, 0.5}[random.IntN(5)]
		story += fmt.Sprintf(" %.0f%% of backup %d,", 100*share, backup)
		err := Copy(random, dir, backups[backup], share, 0)
		if err != nil {
			return story, err
		}
	}
	return story, nil
}

// File damages one of a folder's files in place, and says how. The folder may be in use.
func File(random *rand.Rand, dir string) (string, error) {
	names, err := files(dir)
	if err != nil || len(names) == 0 {
		return "found no file", err
	}
	name, other := names[random.IntN(len(names))], names[random.IntN(len(names))]
	data, err := os.ReadFile(filepath.Join(dir, name))
	others, otherErr := os.ReadFile(filepath.Join(dir, other))
	if err != nil || otherErr != nil || len(data) == 0 {
		return "spared " + name, nil
	}
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY, 0)
	if err != nil {
		return "spared " + name, nil
	}
	how, err := damage(random, file, data, others)
	return name + ": " + how, errors.Join(err, file.Close())
}

func damage(random *rand.Rand, file *os.File, data, others []byte) (how string, err error) {
	const block = 4096
	at := random.IntN(len(data))
	start, end := at/block*block, min(at/block*block+block, len(data))
	write := func(data []byte, offset int) error {
		_, err := file.WriteAt(data, int64(offset))
		return err
	}
	switch random.IntN(10) {
	case 0:
		return "deleted", os.RemoveAll(file.Name())
	case 1:
		return fmt.Sprint("cut at ", at), file.Truncate(int64(at))
	case 2:
		return fmt.Sprint("cut at ", start), file.Truncate(int64(start))
	case 3:
		return fmt.Sprint("zeros at ", start), write(make([]byte, end-start), start)
	case 4:
		return fmt.Sprint("its first block again at ", start), write(data[:end-start], start)
	case 5:
		return fmt.Sprint("another file's block at ", start), write(others[min(start, len(others)):min(end, len(others))], start)
	case 6:
		return "replaced by another file", errors.Join(file.Truncate(0), write(others, 0))
	}
	return fmt.Sprint("a flipped bit at ", at), write([]byte{data[at] ^ 1<<random.IntN(8)}, at)
}
