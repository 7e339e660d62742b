package mounted

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

// site is a folder in which an operator replaces the file at conf/d, in one way after another.
type site struct {
	t     *testing.T
	top   string
	names int
	look  func() // may have the file read, in the middle of a change
}

func (s *site) do(errs ...error) {
	s.t.Helper()
	if err := errors.Join(errs...); err != nil {
		s.t.Fatal(err)
	}
	s.look()
}

func (s *site) conf() string { return s.top + "/conf" }

func (s *site) path() string { return s.top + "/conf/d" }

func (s *site) target() string {
	target, err := filepath.EvalSymlinks(s.path())
	s.do(err)
	return target
}

func (s *site) fresh(folder string) string {
	s.names++
	return fmt.Sprint(folder, "/", s.names)
}

func (s *site) folder() string {
	folder := s.fresh(s.top)
	s.do(os.Mkdir(folder, 0o700))
	return folder
}

func (s *site) write(path, text string) string {
	s.do(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (s *site) link(to, path string) {
	temporary := s.fresh(s.top)
	s.do(os.Symlink(to, temporary), os.Rename(temporary, path))
}

// tick returns once the file system's clock has passed a file's last change.
func (s *site) tick(path string) {
	for file, _ := os.Stat(path); ; time.Sleep(time.Millisecond) {
		if probe, _ := os.Stat(s.write(s.fresh(s.top), "")); probe.ModTime().After(file.ModTime()) {
			return
		}
	}
}

// Each of these makes room for a copy, and returns where that goes. It then stalls.
var copies = map[string]func(s *site) string{
	"in place":    func(s *site) string { return s.path() },
	"name anew":   func(s *site) string { s.do(os.Remove(s.path())); return s.path() },
	"target anew": func(s *site) string { s.do(os.Remove(s.target())); return s.path() },
	"name aside":  func(s *site) string { s.do(os.Rename(s.path(), s.fresh(s.top))); return s.path() },
	"folder anew": func(s *site) string { s.do(os.RemoveAll(s.conf())); s.do(os.Mkdir(s.conf(), 0o700)); return s.path() },
	"folder swapped": func(s *site) string {
		s.do(os.RemoveAll(s.conf()))
		s.do(os.Rename(s.folder(), s.conf()))
		return s.path()
	},
	"folder linked":  func(s *site) string { s.do(os.RemoveAll(s.conf())); s.link(s.folder(), s.conf()); return s.path() },
	"link beside":    func(s *site) string { s.link(filepath.Base(s.fresh("")), s.path()); return s.path() },
	"link afar":      func(s *site) string { s.link(s.fresh(s.folder()), s.path()); return s.path() },
	"after a rename": func(s *site) string { s.do(os.Rename(s.write(s.fresh(s.top), "whole"), s.path())); return s.path() },
	"by a hard link": func(s *site) string {
		other := s.write(s.fresh(s.folder()), "whole")
		temporary := s.fresh(s.top)
		s.do(os.Link(other, temporary), os.Rename(temporary, s.path()))
		return other
	},
}

// Each of these puts a finished text in place.
var placings = map[string]func(s *site, text string){
	"renamed":             func(s *site, text string) { s.do(os.Rename(s.write(s.fresh(s.conf()), text), s.path())) },
	"renamed behind link": func(s *site, text string) { s.do(os.Rename(s.write(s.fresh(s.top), text), s.target())) },
	"linked": func(s *site, text string) {
		file := s.write(s.fresh(s.folder()), text)
		s.tick(file)
		s.link(file, s.path())
	},
	"linked at once, beside the last": func(s *site, text string) {
		s.link(s.write(s.fresh(filepath.Dir(s.target())), text), s.path())
	},
	"by Kubernetes": func(s *site, text string) {
		s.link(filepath.Dir(s.write(s.folder()+"/d", text)), s.conf()+"/..data")
		s.link("..data/d", s.path())
	},
}

func draw[V any](random *rand.Rand, from map[string]V) (string, V) {
	names := slices.Sorted(maps.Keys(from))
	name := names[random.IntN(len(names))]
	return name, from[name]
}

func TestOnlyATextThatWasFinishedAndThenPutInPlaceIsWhole(t *testing.T) {
	for seed := range uint64(100) {
		random, s := rand.New(rand.NewPCG(seed, 0)), &site{t: t, top: t.TempDir()}
		w, done := Watched{File: File{Path: s.path()}}, []string(nil)
		s.look = func() {
			if random.IntN(4) > 0 {
				return
			}
			if text, state, _ := w.Read(); state == Whole && strings.HasPrefix(text, "half") {
				t.Fatalf("seed %d: %q is whole during %q", seed, text, done)
			}
		}
		s.do(os.Mkdir(s.conf(), 0o700))
		s.write(s.path(), "first")
		_, _, _ = w.Read()
		for step := range 12 {
			text, finished := fmt.Sprint("whole ", step), random.IntN(3) == 0
			if finished {
				name, place := draw(random, placings)
				done = append(done, name)
				place(s, text)
			} else {
				name, begin := draw(random, copies)
				done, text = append(done, name), fmt.Sprint("half ", step)
				s.write(begin(s), text)
			}
			for range 2 {
				if got, state, err := w.Read(); got != text || (state == Whole) != finished {
					t.Fatalf("seed %d: after %q it reads %q, in state %d: %v", seed, done, got, state, err)
				}
			}
		}
		w.Close()
	}
}

func TestAFinishedTextIsWholeHoweverItIsLinked(t *testing.T) {
	for name, place := range map[string]func(s *site, file string){
		"by a hard link":             func(s *site, file string) { s.do(os.Remove(s.path()), os.Link(file, s.path())) },
		"before its mode is changed": func(s *site, file string) { s.link(file, s.path()); s.do(os.Chmod(file, 0o400)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := &site{t: t, top: t.TempDir(), look: func() {}}
			s.do(os.Mkdir(s.conf(), 0o700))
			w := Watched{File: File{Path: s.write(s.path(), "first")}}
			defer w.Close()
			_, _, _ = w.Read()
			file := s.write(s.fresh(s.folder()), "whole")
			s.tick(file)
			place(s, file)
			text, state, err := w.Read()
			if text != "whole" {
				t.Fatalf("it reads %q: %v", text, err)
			}
			expected.Require(t, state == Whole, "it is in state %d", state)
		})
	}
}

func TestARenameProvesNothingOnceEventsAreLost(t *testing.T) {
	s := &site{t: t, top: t.TempDir(), look: func() {}}
	s.do(os.Mkdir(s.conf(), 0o700))
	w := Watched{File: File{Path: s.write(s.path(), "first")}}
	defer w.Close()
	_, _, _ = w.Read()
	placings["renamed"](s, "whole")
	limit, err := os.ReadFile("/proc/sys/fs/inotify/max_queued_events")
	events, _ := strconv.Atoi(strings.TrimSpace(string(limit)))
	if err != nil || events > 1<<17 {
		t.Skip("the kernel's queue cannot be filled")
	}
	for name := s.write(s.fresh(s.conf()), ""); events > 0; events -= 2 {
		next := s.fresh(s.conf())
		s.do(os.Rename(name, next))
		name = next
	}
	s.write(s.path(), "half")
	if text, state, err := w.Read(); text != "half" || state == Whole {
		t.Errorf("it reads %q, in state %d: %v", text, state, err)
	}
}

// A reading may meet an update at any point of either.
func TestAReadingThatMeetsAPlacingSpoilsNoLaterOne(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 0)), &site{t: t, top: t.TempDir(), look: func() {}}
	s.do(os.Mkdir(s.conf(), 0o700))
	w := Watched{File: File{Path: s.write(s.path(), "first")}}
	defer w.Close()
	_, _, _ = w.Read()
	for step := range 300 {
		name, place := draw(random, placings)
		text := fmt.Sprint("whole ", step)
		var placed atomic.Bool
		var reading sync.WaitGroup
		reading.Go(func() {
			for !placed.Load() {
				_, _, _ = w.Read()
			}
		})
		place(s, text)
		placed.Store(true)
		reading.Wait()
		if got, state, err := w.Read(); got != text || state != Whole {
			t.Fatalf("%s, it reads %q, in state %d: %v", name, got, state, err)
		}
	}
}

func TestAWatchThatIsRenewedMissesNoEvent(t *testing.T) {
	s := &site{t: t, top: t.TempDir(), look: func() {}}
	var w folderWatch
	defer w.close()
	w.watch(nil, s.top+"/d")
	var ended atomic.Bool
	var renewing sync.WaitGroup
	defer renewing.Wait()
	defer ended.Store(true)
	renewing.Go(func() {
		for !ended.Load() {
			w.watch(slices.Repeat([]string{s.top + "/link"}, 40), s.top+"/d")
		}
	})
	const renames = 5000 // whose events all fit in the kernel's queue
	name := s.write(s.fresh(s.top), "")
	for range renames {
		next := s.fresh(s.top)
		s.do(os.Rename(name, next))
		name = next
	}
	ended.Store(true)
	renewing.Wait()
	w.drain()
	if want := uint64(1 + 2*renames); w.events != want {
		t.Errorf("it has seen %d events of %d", w.events, want)
	}
}

func TestATextIsUnfinishedForAsLongAsItsWriterHasItOpen(t *testing.T) {
	for name, place := range placings {
		s := &site{t: t, top: t.TempDir(), look: func() {}}
		s.do(os.Mkdir(s.conf(), 0o700))
		s.write(s.path(), "first")
		place(s, "half")
		copying, err := os.OpenFile(s.path(), os.O_WRONLY, 0)
		s.do(err)
		s.do(os.Chtimes(s.path(), time.Time{}, time.Now().Add(-time.Hour)))
		w := Watched{File: File{Path: s.path()}}
		_, open, _ := w.Read()
		s.do(copying.Close())
		_, closed, _ := w.Read()
		if w.Close(); open != Unfinished || closed == Unfinished {
			t.Errorf("%s, it is in state %d, and then %d", name, open, closed)
		}
	}
}

func TestATextThatGrowsRowByRowIsUnfinishedUntilItHasSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{t: t, top: t.TempDir(), look: func() {}}
		w := Watched{File: File{Path: s.top + "/d"}}
		defer w.Close()
		for row := range 20 {
			s.do(os.Chtimes(s.write(w.Path, strings.Repeat("row\n", row)), time.Time{}, time.Now()))
			time.Sleep(rand.N(Settling))
			if _, state, err := w.Read(); state != Unfinished {
				t.Fatalf("after row %d it is in state %d: %v", row, state, err)
			}
		}
		time.Sleep(time.Minute)
		if _, state, err := w.Read(); state != Unproved {
			t.Errorf("in the end it is in state %d: %v", state, err)
		}
	})
}
