package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// oldSegment returns a segment that no start reads, and the heights of its blocks.
func (s *story) oldSegment(t *testing.T, fs *vfs.MemFS) (string, catchup.Span) {
	store := s.start(t, killed(fs))
	must(t, store.Close())
	r := store.blocks.runs[1]
	if r.Last >= store.Checkpoints()[0].First {
		t.Fatalf("blocks %v are not old", r.Span)
	}
	return store.blocks.dir.join(r.segment.name()), r.Span
}

// scrubbed lets a scrub do all that it can.
func scrubbed() { elapse(time.Minute) }

func TestNothingIsVouchedForBeforeItIsRead(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		fs := s.written(t)
		path, span := s.oldSegment(t, fs)
		var blocksFail, pagesFail atomic.Bool
		loaded := make(chan struct{})
		store := s.start(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Path == path {
				<-loaded // which keeps the scrub from the pages too
			}
			if op.Kind == errorfs.OpOpen && (op.Path == path && blocksFail.Load() || strings.Contains(op.Path, "profiles") && pagesFail.Load()) {
				return syscall.EMFILE
			}
			return nil
		})))
		blocksFail.Store(true)
		pagesFail.Store(true)
		close(loaded)
		defer store.Close()
		check := func(wantBlocks uint64, wantPages bool, sound uint64) {
			t.Helper()
			scrubbed()
			blocks, pages := store.Unchecked()
			if checked := store.Checked(time.Now(), nil); blocks != wantBlocks || pages > 0 != wantPages || store.Sound() != sound || checked != (blocks == 0 && pages == 0) {
				t.Fatalf("%d blocks and %d pages are unchecked; sound up to %d; checked: %v", blocks, pages, store.Sound(), checked)
			}
		}
		check(span.Last-span.First+1, true, span.First-1)
		blocksFail.Store(false)
		check(0, true, s.height())
		pagesFail.Store(false)
		check(0, false, s.height())
	})
}

func TestNoStartHidesADamagedBlock(t *testing.T) {
	s := told()
	for name, damage := range map[string]func(data []byte, at extent) []byte{
		"a flipped bit": func(data []byte, at extent) []byte { data[at.offset+at.length-1] ^= 1; return data },
		"a cut file":    func(data []byte, at extent) []byte { return data[:at.offset] },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs := s.written(t)
				path, span := s.oldSegment(t, fs)
				var entries []entry
				must(t, folderOn(fs, "").load(path+indexSuffix, new(summary), codeEntries(&entries)))
				writeFile(t, fs, path, damage(readFile(t, fs, path), entries[len(entries)-1].at))
				for starts := 2; starts > 0; starts-- {
					began, store := time.Now(), s.start(t, fs)
					if sound := store.Sound(); sound >= span.Last || store.Checked(began, nil) {
						t.Errorf("at once, it vouches for %d blocks, but %d is damaged", sound, span.Last)
					}
					scrubbed()
					if !slices.Equal(store.Holes(), []catchup.Span{{First: span.Last, Last: span.Last}}) || store.Sound() != span.Last-1 {
						t.Errorf("it has the holes %v, and vouches for %d blocks", store.Holes(), store.Sound())
					}
					if store.Checked(began, nil) || !store.Checked(time.Now(), nil) {
						t.Error("it does not tell when it found the damage")
					}
					if starts == 1 {
						if must(t, errors.Join(store.Keep(catchup.Keep{Blocks: s.blocks[span.Last:][:1]}), store.Flush())); store.Sound() != s.height() {
							t.Errorf("after the repair it vouches for %d blocks", store.Sound())
						}
					}
					must(t, store.Close())
				}
			})
		})
	}
}

func TestADamagedPageCountsUntilItIsReplaced(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		fs := s.written(t)
		id := wire.PageID{Book: uint16(ledger.ProcessorID(0).Book())}
		healthy := s.start(t, killed(fs))
		defer healthy.Close()
		profiles, err := healthy.Page(id, ledger.ProfilePage)
		must(t, err)
		path := list(t, fs, "profiles")[0]
		data := readFile(t, fs, path)
		data[0] ^= 1
		writeFile(t, fs, path, data)
		store := s.start(t, fs)
		defer store.Close()
		if scrubbed(); store.Checked(time.Now(), nil) {
			t.Fatal("it vouches for a damaged page")
		}
		must(t, errors.Join(store.Keep(catchup.Keep{Pages: []*wire.Page{{ID: id, Profiles: profiles}}}), store.Flush()))
		if !store.Checked(time.Now(), nil) {
			t.Fatal("the page was replaced, and still counts")
		}
	})
}

func TestAPageThatWasFetchedJustBeforeACrashIsNotCalledDamaged(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		fs, id := s.written(t), wire.PageID{Book: uint16(ledger.ProcessorID(0).Book())}
		first := s.start(t, fs)
		defer first.Close()
		scrubbed()
		profiles, err := first.Page(id, ledger.ProfilePage)
		gap := append(make([][]byte, len(profiles)-1), []byte("opened after a restoration"))
		p := first.profiles
		must(t, errors.Join(err, p.putPage(&wire.Page{ID: id, Profiles: gap}), p.settle(), p.putPage(&wire.Page{ID: id, Profiles: profiles})))
		store := s.start(t, killed(fs))
		defer store.Close()
		if scrubbed(); store.warnings.Load() > 0 || !store.PageHash(id).IsZero() {
			t.Errorf("it gave %d warnings, and has the page as %v", store.warnings.Load(), store.PageHash(id))
		}
	})
}

// A start that falls back to an old state keeps the pages of later ones, and they count as held once it has restored a checkpoint.
func TestPagesAheadOfTheStateAreReadBack(t *testing.T) {
	s := told()
	book := uint16(ledger.ProcessorID(0).Book())
	for name, page := range map[string]uint32{"a page without profiles at genesis": 0, "a page that genesis lacks": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fs, id := s.written(t), wire.PageID{Book: book, Number: page}
				healthy := s.start(t, killed(fs))
				defer healthy.Close()
				books := healthy.state.Books()
				profiles, err := healthy.Page(id, int(min(books.Books[book].Accounts-id.First(), ledger.ProfilePage)))
				must(t, err)
				for _, path := range list(t, fs, "checkpoints") {
					must(t, fs.Remove(path))
				}
				segment := healthy.blocks.dir.join(healthy.blocks.runs[0].segment.name())
				must(t, errors.Join(fs.Remove(segment), fs.Remove(segment+indexSuffix)))
				path := list(t, fs, "profiles")[0]
				data := readFile(t, fs, path)
				data[int(page)*pageBytes] ^= 1
				writeFile(t, fs, path, data)

				store := s.start(t, fs)
				defer store.Close()
				if hashes := store.state.Books().Books[book].Profiles; int(page) < len(hashes) && !hashes[page].IsZero() {
					t.Fatalf("the state at height %d knows the page", store.state.Height())
				}
				if scrubbed(); !store.Checked(time.Now(), nil) {
					t.Error("it waits for a page that it cannot ask for")
				}
				restored := &chain.Committed{Block: s.blocks[s.height()], Books: books}
				must(t, errors.Join(store.Keep(catchup.Keep{Restored: restored}), store.Flush()))
				for number, hash := range books.Books[book].Profiles {
					if held := store.PageHash(wire.PageID{Book: book, Number: uint32(number)}) == hash; held == (number == int(page)) {
						t.Errorf("page %d is damaged, and page %d counts as held: %v", page, number, held)
					}
				}
				if store.Checked(time.Now(), nil) {
					t.Error("it vouches for a damaged page")
				}
				must(t, errors.Join(store.Keep(catchup.Keep{Pages: []*wire.Page{{ID: id, Profiles: profiles}}}), store.Flush()))
				if !store.Checked(time.Now(), nil) {
					t.Error("the page was replaced, and still counts")
				}
			})
		})
	}
}

// A scrub lasts as long as its store, so a second would share the first one's unguarded fields.
func TestASecondLoadStartsNoSecondScrub(t *testing.T) {
	s := told()
	synctest.Test(t, func(t *testing.T) {
		fs := s.written(t)
		path, _ := s.oldSegment(t, fs)
		var opened atomic.Int64
		store := s.start(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && op.Path == path {
				opened.Add(1)
			}
			return nil
		})))
		defer store.Close()
		scrubbed()
		before := opened.Load()
		_, _, err := store.Load(s.network.Roster, s.network.Scheme)
		must(t, err)
		scrubbed()
		if again := opened.Load() - before; before == 0 || again > 0 || store.Sound() != s.height() {
			t.Errorf("an old segment was opened %d times, and then %d more; sound up to %d", before, again, store.Sound())
		}
	})
}

// elapse stops just short of a time in a bubble. The scrub and the patrols wake at round times, and a test that woke with them
// would act in the middle of their work, or before or after it, by luck.
func elapse(d time.Duration) { time.Sleep(d - time.Nanosecond) }
