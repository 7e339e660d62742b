package testnet

import (
	"bytes"
	"errors"
	"runtime"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
)

// CheckDecoding is the body of a fuzz target. It decodes data into the zero value v, and fails the test
// unless that uses memory in proportion to data, and either refuses it or encodes back to the same bytes.
func CheckDecoding(t testing.TB, data []byte, v canon.Value) (decoded bool) {
	t.Helper()
	var err error
	CheckMemory(t, data, func() { err = canon.Decode(data, v) })
	if err != nil && !errors.Is(err, canon.ErrMalformed) {
		t.Fatalf("%T: the error is not ErrMalformed: %v", v, err)
	}
	if err == nil && !bytes.Equal(canon.Encode(v), data) {
		t.Fatalf("%T has two encodings:\n%x\n%x", v, data, canon.Encode(v))
	}
	return err == nil
}

// CheckMemory fails the test if decode allocates out of proportion to data. No other test may be running.
func CheckMemory(t testing.TB, data []byte, decode func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	decode()
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > uint64(64*len(data)+256<<10) {
		t.Fatalf("decoding %d bytes allocated %d", len(data), used)
	}
}
