//go:build !nopkcs11

package hsm

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/pkcs11"

	"github.com/tidewater-ledger/tidewater/keys"
)

const softHSM = "/usr/lib/softhsm/libsofthsm2.so"

// token is a fresh token of SoftHSM.
type token struct {
	testing.TB
	dir, uri string
}

func newToken(t testing.TB) token {
	if _, err := exec.LookPath("softhsm2-util"); err != nil {
		t.Skip("softhsm2 is not installed")
	}
	k := token{TB: t, dir: t.TempDir()}
	k.uri = "pkcs11:token=test?module-path=" + softHSM + "&pin-source=" + k.path("pin")
	k.must(os.Mkdir(k.path("tokens"), 0o700))
	k.write("conf", "directories.tokendir = "+k.path("tokens"))
	k.write("pin", "1234")
	t.Setenv("SOFTHSM2_CONF", k.path("conf"))
	k.must(exec.Command("softhsm2-util", "--init-token", "--free", "--label", "test", "--so-pin", "4321", "--pin", "1234").Run())
	t.Cleanup(k.disconnect)
	return k
}

func (k token) path(name string) string { return filepath.Join(k.dir, name) }
func (k token) write(name, text string) { k.must(os.WriteFile(k.path(name), []byte(text+"\n"), 0o600)) }
func (k token) library() *library       { return process.device.(libraries)[softHSM] }

func (k token) must(err error) {
	if k.Helper(); err != nil {
		k.Fatal(err)
	}
}

// disconnect ends every session behind the package's back, as an HSM that restarts does.
func (k token) disconnect() { _ = k.library().ctx.Finalize() }

func (k token) key() *Key {
	key, err := Obtain(k.uri, "label")
	k.must(err)
	return key
}

func TestAKeyIsMadeInItsTokenAndStaysThere(t *testing.T) {
	k := newToken(t)
	key := k.key()
	sibling, err := key.Sibling("label")
	k.must(err)
	again, err := Open(key.URI())
	k.must(err)
	byLabel, err := Obtain(strings.Replace(k.uri, "?", ";object="+key.uri["object"]+"?", 1), "label")
	k.must(err)
	if again.Public() != key.Public() || byLabel.Public() != key.Public() || sibling.Public() == key.Public() {
		t.Error("the URIs do not name the keys")
	}
	first, err := keys.DeriveSecret(key, nil)
	if second, _ := keys.DeriveSecret(again, nil); err != nil || first != second {
		t.Errorf("one key gave two secrets, or %v", err)
	}

	err = process.device.(libraries).with(key.uri, func(s session) error {
		object, err := s.find(key.uri, pkcs11.CKO_PRIVATE_KEY)
		k.must(err)
		_, err = s.GetAttributeValue(s.handle, object, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_VALUE, nil)})
		return err
	})
	if !is(err, pkcs11.CKR_ATTRIBUTE_SENSITIVE) {
		t.Errorf("reading the secret: %v", err)
	}
	for text, want := range map[string]string{
		k.uri: "no key",
		strings.Replace(k.uri, "?", ";object=other?", 1):           "no such Ed25519 key",
		strings.Replace(key.URI(), "token=test", "token=other", 1): "0 tokens match",
		strings.Replace(key.URI(), softHSM, "/no/library.so", 1):   "cannot be loaded",
	} {
		if _, err := Open(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAKeyComesBackWithItsToken(t *testing.T) {
	k := newToken(t)
	key := k.key()
	sign := func() error { _, err := key.SignMessage([]byte("message")); return err }
	k.disconnect()
	k.must(sign())

	k.disconnect()
	k.must(os.Rename(k.path("tokens"), k.path("away")))
	if sign() == nil {
		t.Fatal("it signed without its token")
	}
	k.must(os.Rename(k.path("away"), k.path("tokens")))
	k.must(sign())
}

func TestAPINThatWasRefusedIsNotTriedAgain(t *testing.T) {
	k := newToken(t)
	key := k.key()
	k.write("pin", "0000")
	k.disconnect()
	if _, err := key.SignMessage([]byte("message")); !errors.Is(err, ErrPIN) {
		t.Fatal(err)
	}
	// Without the token, a try that reached the library would fail in another way.
	k.must(os.Rename(k.path("tokens"), k.path("away")))
	if _, err := key.SignMessage([]byte("message")); !errors.Is(err, ErrPIN) {
		t.Fatal(err)
	}
	k.must(os.Rename(k.path("away"), k.path("tokens")))
	k.write("pin", "1234")
	_, err := key.SignMessage([]byte("message"))
	k.must(err)
}

func BenchmarkSign(b *testing.B) {
	k := newToken(b)
	for name, key := range map[string]keys.Signer{"memory": keys.Generate(), "SoftHSM": k.key()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := key.SignMessage([]byte("message"))
				k.must(err)
			}
		})
	}
}
