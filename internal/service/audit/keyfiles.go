package audit

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// takeUnsorted adds the keys of progress that was saved before version 2. Each of its files has, in order of position, records
// of a processor, a key and a position. Equal keys share a file. The files stay until progress is saved again.
func (k *keyLog) takeUnsorted(files []extent) error {
	for i, saved := range files {
		if saved.Length == 0 {
			continue
		}
		if err := k.takeFile(shardIn(k.dir, i), saved); err != nil {
			_ = k.wait() // the first error is enough
			return fmt.Errorf("the record of keys: %w (use another folder to start from genesis)", err)
		}
	}
	_, _, err := k.check()
	return err
}

func (k *keyLog) takeFile(path string, saved extent) error {
	if err := checkStart(path, saved); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	records := make([]byte, min(saved.Length, int64(useSize)<<16))
	for left := saved.Length; left > 0; left -= int64(len(records)) {
		records = records[:min(left, int64(len(records)))]
		if _, err := io.ReadFull(file, records); err != nil {
			return err
		}
		uses := make([]use, 0, len(records)/useSize)
		for r := range slices.Chunk(records, useSize) {
			uses = append(uses, useOf(ledger.ProcessorID(binary.BigEndian.Uint16(r)), ledger.Key(r[2:]), binary.BigEndian.Uint64(r[18:])))
		}
		if err := k.add(k.salt.deal(uses)); err != nil {
			return err
		}
	}
	return nil
}
