package certificate

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func issue(t *testing.T, serial int64) pair { return issueFrom(t, serial, time.Now()) }

// issueFrom returns a pair that is valid for an hour.
func issueFrom(t *testing.T, serial int64, from time.Time) pair {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), NotBefore: from, NotAfter: from.Add(time.Hour)}
	leaf, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	must(t, err)
	encode := func(kind string, data []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data}))
	}
	return pair{encode("CERTIFICATE", leaf), encode("PRIVATE KEY", key)}
}

func TestOnlyAWholeRenewalIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chainFile, keyFile := filepath.Join(t.TempDir(), "chain"), filepath.Join(t.TempDir(), "key")
		write := func(p pair) {
			must(t, os.WriteFile(chainFile, []byte(p.chain), 0o600))
			must(t, os.WriteFile(keyFile, []byte(p.key), 0o600))
		}
		old, renewed, issuer := issue(t, 1), issue(t, 2), issue(t, 3).chain
		write(old)
		log, err := os.CreateTemp(t.TempDir(), "log")
		must(t, err)
		defer log.Close()
		get, err := Watch(t.Context(), chainFile, keyFile, slog.New(slog.NewTextHandler(log, nil)))
		must(t, err)
		time.Sleep(readEvery / 2)
		want := func(when string, after time.Duration, serial int64, length int) {
			t.Helper()
			time.Sleep(after)
			if c, _ := get(nil); c.Leaf.SerialNumber.Int64() != serial || len(c.Certificate) != length {
				t.Fatalf("%s, it serves certificate %v in a chain of %d", when, c.Leaf.SerialNumber, len(c.Certificate))
			}
		}
		for when, p := range map[string]pair{
			"with empty files":        {},
			"with only the new key":   {old.chain, renewed.key},
			"with only the new chain": {renewed.chain, old.key},
			"with half a key":         {renewed.chain, renewed.key[:60]},
			"with half a leaf":        {renewed.chain[:100], renewed.key},
			"with half an issuer":     {renewed.chain + issuer[:100], renewed.key},
			"with an expired issuer":  {renewed.chain + issueFrom(t, 6, time.Now().Add(-2*time.Hour)).chain, renewed.key},
			"with a damaged issuer":   {renewed.chain + withoutLine(issuer, 2) + issuer, renewed.key},
			"with a headless issuer":  {renewed.chain + withoutLine(issuer, 0), renewed.key},
			"with an issuer's start":  {renewed.chain + issuer[:3], renewed.key},
		} {
			write(p)
			want(when, 10*readEvery, 1, 1)
		}
		must(t, os.Remove(chainFile))
		want("with no file", 10*readEvery, 1, 1)
		write(renewed)
		want("between the leaf and its issuer", readEvery, 1, 1)
		write(pair{renewed.chain + issuer, renewed.key})
		want("after the renewal", 2*readEvery, 2, 2)
		write(issueFrom(t, 4, time.Now().Add(-2*time.Hour)))
		want("with an expired pair", 10*readEvery, 2, 2)
		early := issueFrom(t, 5, time.Now().Add(time.Minute))
		write(pair{"\ufeff" + early.chain, "\ufeff" + early.key})
		want("before the next is valid", 10*readEvery, 2, 2)
		want("once that is valid", time.Minute, 5, 1)
		want("after it has expired", time.Hour+remindEvery, 5, 1)
		if text, _ := os.ReadFile(log.Name()); !strings.Contains(string(text), "clients will refuse") {
			t.Errorf("the expiry is not in the log:\n%s", text)
		}
	})
}

func withoutLine(text string, n int) string {
	return strings.Join(slices.Delete(strings.Split(text, "\n"), n, n+1), "\n")
}

func TestExactlyTheAuthoritiesInTheFileAreTrusted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := map[rune]string{'a': issue(t, 1).chain, 'b': issue(t, 2).chain, 'c': issue(t, 3).chain}
		a, b, c := all['a'], all['b'], all['c']
		comment := "# " + strings.ReplaceAll(a, "\n", "\n# ") + "\n"
		for _, text := range []string{comment + b, b + comment} {
			text, _ = separate(text, nil)
			if found, err := parseCertificates("authorities", text); len(found) != 1 || err != nil {
				t.Errorf("%s gives %d authorities, and %v", text, len(found), err)
			}
		}
		const deleted = "no file"
		for name, change := range map[string]struct{ text, trusted string }{
			"emptied":           {"", ""},
			"deleted":           {deleted, ""},
			"not PEM":           {"a slip", ""},
			"cut short":         {b + c[:100], "b"},
			"damaged":           {withoutLine(a, 2) + b, "b"},
			"sharing lines":     {strings.TrimSpace(a) + strings.TrimSpace(b) + byteOrderMark + c, "abc"},
			"from Windows":      {strings.ReplaceAll(b+c, "\n", "\r\n"), "bc"},
			"a comment first":   {comment + b, "b"},
			"a comment last":    {b + comment, "b"},
			"nothing else left": {comment, ""},
		} {
			file := filepath.Join(t.TempDir(), "authorities")
			must(t, os.WriteFile(file, []byte(a), 0o600))
			authorities, err := WatchAuthorities(t.Context(), file, slog.New(slog.DiscardHandler))
			must(t, err)
			if must(t, os.WriteFile(file, []byte(change.text), 0o600)); change.text == deleted {
				must(t, os.Remove(file))
			}
			time.Sleep(2 * readEvery)
			for letter, text := range all {
				shown, err := parseCertificates("shown", text)
				must(t, err)
				_, err = authorities.Verify(nil, func() []*x509.Certificate { return shown })
				if (err == nil) != strings.ContainsRune(change.trusted, letter) {
					t.Errorf("%s: authority %c gets %v", name, letter, err)
				}
			}
		}
	})
}
