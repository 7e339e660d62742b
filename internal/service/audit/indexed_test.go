package audit

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// spoil damages a file in a few places, and returns which of its records are hit beyond their lengths.
func spoil(random *rand.Rand, file []byte, starts []int) (hit map[int]bool) {
	before := bytes.Clone(file)
	for range random.IntN(4) {
		sector := file[random.IntN(len(file))/sectorBytes*sectorBytes:]
		switch sector = sector[:min(len(sector), sectorBytes<<random.IntN(4))]; random.IntN(4) {
		case 0:
			clear(sector)
		case 1:
			for i := range sector {
				sector[i] = byte(random.Uint32())
			}
		case 2:
			sector[random.IntN(len(sector))] ^= 1 << random.IntN(8)
		default:
			file[starts[random.IntN(len(starts)-1)]+random.IntN(lengthBytes)] ^= 1 << random.IntN(8)
		}
	}
	hit = map[int]bool{}
	for i := range len(starts) - 1 {
		from, to := starts[i], starts[i+1]
		// After damage, a record is found only if its length is whole too.
		hit[i] = !bytes.Equal(file[from+lengthBytes:to], before[from+lengthBytes:to]) ||
			i > 0 && !bytes.Equal(file[starts[i-1]:from], before[starts[i-1]:from]) && !bytes.Equal(file[from:to], before[from:to])
	}
	return hit
}

func TestEveryWholeBlockOfADamagedExportCanBeRead(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		s, path := history(testnet.Shape{Protocol: protocol}, 20), filepath.Join(t.TempDir(), "raw")
		var files [2][]byte
		var starts [2][]int
		for _, b := range s.Blocks {
			for i, code := range []canon.Func{b.CodeCanonical, b.CodeVotes} {
				record := canon.Encode(code)
				starts[i] = append(starts[i], len(files[i]))
				files[i] = append(append(files[i], 0, byte(len(record)>>16), byte(len(record)>>8), byte(len(record))), record...)
			}
		}
		for seed := range uint64(100) {
			random, hit := rand.New(rand.NewPCG(seed, 0)), [2]map[int]bool{}
			for i, name := range []string{path, SealsOf(path)} {
				file := bytes.Clone(files[i])
				hit[i] = spoil(random, file, append(starts[i], len(file)))
				write(t, name, string(file))
			}
			x, err := OpenIndexed(path)
			if err != nil {
				t.Fatal(err)
			}
			for _, i := range random.Perm(len(s.Blocks)) {
				spared := protocol >= ledger.Protocol4 && i+1 < len(s.Blocks) && !hit[0][i+1]
				b, err := x.Block(uint64(i + 1))
				if whole := !hit[0][i] && (!hit[1][i] || spared); whole && (err != nil || !bytes.Equal(canon.Encode(b), canon.Encode(s.Blocks[i]))) {
					t.Fatalf("with seed %d, the whole block %d is not read: %v", seed, i+1, err)
				}
			}
			x.Close()
		}
	})
}

// badSector is a file of which one sector cannot be read.
type badSector struct {
	io.ReaderAt
	at int64
}

func (f badSector) ReadAt(data []byte, from int64) (int, error) {
	if from < f.at+sectorBytes && f.at < from+int64(len(data)) {
		return 0, syscall.EIO
	}
	return f.ReaderAt.ReadAt(data, from)
}

func TestASectorThatCannotBeReadHidesOnlyItsOwnBlocks(t *testing.T) {
	s := history(testnet.Shape{}, 10)
	log := export(t, s)
	at := log.starts[4] / sectorBytes * sectorBytes
	r := records{decode: decodeCanonical, file: badSector{strings.NewReader(log.raw), int64(at)}, size: int64(len(log.raw))}
	r.index()
	for i := range len(log.starts) - 1 {
		if _, err := r.read(uint64(i+1), nil); err != nil && (log.starts[i+1] <= at || at+sectorBytes <= log.starts[i]) {
			t.Errorf("block %d: %v", i+1, err)
		}
	}
}

func TestAnExportEndsBeforeARecordThatIsCutShort(t *testing.T) {
	log, path := export(t, history(testnet.Shape{}, 3)), filepath.Join(t.TempDir(), "raw")
	write(t, path, log.raw[:len(log.raw)-9])
	write(t, SealsOf(path), log.seals[:len(log.seals)-9])
	x, err := OpenIndexed(path)
	if err != nil {
		t.Fatal(err)
	}
	defer x.Close()
	if _, err := x.Block(uint64(len(log.starts) - 1)); !errors.Is(err, catchup.ErrFuture) {
		t.Error(err)
	}
}

// The log is quiet from its last entry until after a checkpoint.
func TestAnExportReachesTheCheckpointsOfItsAudit(t *testing.T) {
	s := history(testnet.Shape{EpochRounds: 4}, 3)
	for last := s.State.Height(); s.State.Head().Header.Checkpoint.Height <= last; {
		s.Seal()
	}
	o, trimmed := options(s), options(s)
	o.Files, o.Checkpoints, trimmed.Files = filesIn(t.TempDir()), t.TempDir(), filesIn(t.TempDir())
	run(t, o)
	run(t, trimmed)
	saved, _ := filepath.Glob(filepath.Join(o.Checkpoints, "*"+checkpointSuffix))
	for _, raw := range []string{o.Files.Raw, trimmed.Files.Raw} {
		file, err := OpenFile(raw)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		stretch := options(s)
		stretch.Sources, stretch.To = []Source{file}, saved[len(saved)-1]
		if _, err := Run(t.Context(), stretch); raw == o.Files.Raw && err != nil || raw != o.Files.Raw && !errors.Is(err, ErrUnavailable) {
			t.Errorf("a stretch of %s gives %v", raw, err)
		}
	}
}
