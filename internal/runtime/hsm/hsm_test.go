package hsm

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/keys"
)

const query = "?module-path=/lib/a.so&pin-source=file:/run/pin"

func TestURIs(t *testing.T) {
	const full = "pkcs11:serial=7;token=a%20b%3B;id=%00%41;object=k;type=private" + query
	if u, err := parseURI(full); err != nil || u["token"] != "a b;" || u["id"] != "\x00A" || u.pinFile() != "/run/pin" || u.String() != full {
		t.Errorf("%q, %v", u, err)
	}
	for text, want := range map[string]string{
		"token=a" + query:                                     "begins with",
		"pkcs11:object=k" + query:                             "token or serial",
		"pkcs11:token=a;token=b" + query:                      "repeated",
		"pkcs11:token=%zz" + query:                            "badly escaped",
		"pkcs11:token=a;slot-id=1" + query:                    `"slot-id"`,
		"pkcs11:token=a" + query + "&pin-value=hunter2":       `"pin-value"`,
		"pkcs11:token=a?module-path=a.so&pin-source=/pin":     "module-path",
		"pkcs11:token=a?module-path=/a.so&pin-source=hunter2": "pin-source",
	} {
		if _, err := parseURI(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: %v", text, err)
		}
	}
}

// faultyDevice has one key. Its signatures pass through a fault.
type faultyDevice struct {
	key   *keys.Private
	fault func(signature []byte) []byte
}

func (d *faultyDevice) generate(uri) error              { return nil }
func (d *faultyDevice) public(uri) (keys.Public, error) { return d.key.Public(), nil }

func (d *faultyDevice) sign(_ uri, message []byte) ([]byte, error) {
	signature, err := d.key.SignMessage(message)
	return d.fault(signature[:]), err
}

func openFaulty(t *testing.T) (*faultyDevice, *Key) {
	d := &faultyDevice{key: keys.Generate(), fault: func(signature []byte) []byte { return signature }}
	key, err := open(newGate(d), uri{})
	if err != nil {
		t.Fatal(err)
	}
	return d, key
}

func TestAWrongSignatureNeverLeaves(t *testing.T) {
	d, key := openFaulty(t)
	for _, d.fault = range []func([]byte) []byte{
		func(s []byte) []byte { s[40] ^= 1; return s },
		func(s []byte) []byte { return s[:10] },
	} {
		if signature, err := key.SignMessage([]byte("message")); err == nil || signature != (keys.Signature{}) {
			t.Errorf("%x, %v", signature, err)
		}
	}
}

func TestAnHSMThatHangsHoldsUpOneCallerOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, key := openFaulty(t)
		var calls atomic.Int32
		wake := make(chan struct{})
		d.fault = func(signature []byte) []byte { calls.Add(1); <-wake; return signature }
		began := time.Now()
		for range 10 {
			if _, err := key.SignMessage([]byte("message")); !errors.Is(err, errSilent) {
				t.Fatal(err)
			}
		}
		if waited := time.Since(began); waited != signPatience || calls.Load() != 1 {
			t.Errorf("ten tries took %v, and left %d calls hanging", waited, calls.Load())
		}
		close(wake)
		synctest.Wait()
		if _, err := key.SignMessage([]byte("message")); err != nil {
			t.Errorf("after it woke: %v", err)
		}
	})
}
