//go:build long

package gateway_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// issue signs a certificate by an authority, or makes an authority if that is nil.
func issue(t *testing.T, by *tls.Certificate, name string, life time.Duration, uses ...x509.ExtKeyUsage) *tls.Certificate {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(life), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		BasicConstraintsValid: true, IsCA: len(uses) == 0, ExtKeyUsage: uses,
	}
	by = cmp.Or(by, &tls.Certificate{Leaf: template, PrivateKey: private})
	signed, err := x509.CreateCertificate(rand.Reader, template, by.Leaf, public, by.PrivateKey)
	must(t, err)
	leaf, err := x509.ParseCertificate(signed)
	must(t, err)
	return &tls.Certificate{Certificate: append([][]byte{signed}, by.Certificate...), PrivateKey: private, Leaf: leaf}
}

func writeCertificates(t *testing.T, path string, certificates ...*tls.Certificate) string {
	var text []byte
	for _, c := range certificates {
		text = append(append(text, "\ufeff"...), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Leaf.Raw})...)
	}
	must(t, os.WriteFile(path, bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n")), 0o600))
	return path
}

func writeKey(t *testing.T, path string, c *tls.Certificate) string {
	key, err := x509.MarshalPKCS8PrivateKey(c.PrivateKey)
	must(t, errors.Join(err, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)))
	return path
}

func TestAWebhookShowsItsRenewedCertificate(t *testing.T) {
	t.Parallel()
	authority, roots, dir := issue(t, nil, "ca", time.Hour), x509.NewCertPool(), t.TempDir()
	roots.AddCert(authority.Leaf)
	var shown atomic.Value
	receiver := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		shown.Store(r.TLS.PeerCertificates[0].Subject.CommonName)
		w.WriteHeader(http.StatusForbidden)
	}))
	own := issue(t, authority, "books", time.Hour, x509.ExtKeyUsageServerAuth)
	receiver.TLS = &tls.Config{Certificates: []tls.Certificate{*own}, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert}
	receiver.StartTLS()
	t.Cleanup(receiver.Close)
	renew := func(name string) {
		c := issue(t, authority, name, time.Hour, x509.ExtKeyUsageClientAuth)
		writeCertificates(t, dir+"/cert", c)
		writeKey(t, dir+"/key", c)
	}
	renew("first")
	writeCertificates(t, dir+"/ca", authority)
	const file = "[[webhook]]\nname = 'books'\nurl = %q\nsecrets = [%q]\nca = 'ca'\nclient_cert = 'cert'\nclient_key = 'key'"
	must(t, os.WriteFile(dir+"/webhooks", fmt.Appendf(nil, file, receiver.URL, webhookSecret), 0o600))
	n := start(t)
	n.another(t, &n.Gateways[1], "--webhook-file", dir+"/webhooks", "--standby")
	pay(t, callerOf(&n.Gateways[0]), transfer(1, "0:1", "1:1", 1))
	e2e.Eventually(t, "the first certificate", func() bool { return shown.Load() == "first" })
	renew("second")
	e2e.Eventually(t, "the second certificate", func() bool { return shown.Load() == "second" })
}

func TestMutualTLSThroughRenewals(t *testing.T) {
	t.Parallel()
	const forClient, forServer = x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth
	n, dir := start(t), t.TempDir()
	old, next := issue(t, nil, "old", time.Hour), issue(t, nil, "next", time.Hour)
	own := issue(t, old, "gateway", time.Hour, forServer)
	g := n.another(t, &n.Gateways[0], "--tls-cert", writeCertificates(t, dir+"/cert", own), "--tls-key", writeKey(t, dir+"/key", own),
		"--tls-client-ca", writeCertificates(t, dir+"/ca", old), "--access-log", dir+"/log", "--standby")

	roots := x509.NewCertPool()
	roots.AddCert(old.Leaf)
	with := func(c *tls.Certificate) *http.Client {
		return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{
			RootCAs: roots, ClientSessionCache: tls.NewLRUClientSessionCache(1),
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c, nil },
		}}}
	}
	get := func(c *http.Client, path string) (*http.Response, error) {
		request, _ := http.NewRequestWithContext(t.Context(), "GET", strings.Replace(g.URL, "http", "https", 1)+path, nil)
		request.Header.Set("Authorization", "Bearer "+g.Token)
		return c.Do(request)
	}
	status := func(c *http.Client, path string) int {
		response, err := get(c, path)
		if err != nil {
			return 0
		}
		defer response.Body.Close()
		io.Copy(io.Discard, response.Body)
		return response.StatusCode
	}
	want := func(who string, c *http.Client, statuses ...int) {
		t.Helper()
		for _, wanted := range statuses {
			if got := status(c, "/v1/status"); got != wanted {
				t.Errorf("%s gets %d, and not %d", who, got, wanted)
			}
		}
	}
	e2e.Eventually(t, "a probe with no certificate", func() bool { return status(with(new(tls.Certificate)), "/readyz") == 200 })
	good, renewed := issue(t, issue(t, old, "between", time.Hour), "checkout", time.Hour, forClient), issue(t, next, "checkout", time.Hour, forClient)
	want("a good certificate", with(good), 200)
	want("none", with(new(tls.Certificate)), 401)
	want("another authority's", with(renewed), 401)
	want("an expired one", with(issue(t, old, "late", -time.Hour, forClient)), 401)
	want("a server's", with(own), 401)
	want("one signed by a caller", with(issue(t, good, "child", time.Hour, forClient)), 401)
	want("one without its key", with(&tls.Certificate{Certificate: good.Certificate, PrivateKey: renewed.PrivateKey}), 0)

	shown := issue(t, old, "brief", 10*time.Second, forClient)
	caller := with(shown)
	want("a brief one", caller, 200)
	time.Sleep(time.Until(shown.Leaf.NotAfter.Add(time.Second)))
	*shown = *good
	want("a caller that has renewed", caller, 503, 200)

	writeCertificates(t, dir+"/ca")
	e2e.Eventually(t, "an empty file to admit nobody", func() bool { return status(with(good), "/v1/status") == 503 })
	writeCertificates(t, dir+"/ca", old)
	e2e.Eventually(t, "the mended file", func() bool { return status(with(good), "/v1/status") == 200 })

	stream, err := get(with(good), "/v1/events")
	must(t, err)
	writeCertificates(t, dir+"/ca", old, next)
	e2e.Eventually(t, "the next authority", func() bool { return status(with(renewed), "/v1/status") == 200 })
	want("the old authority's, beside the next", caller, 200)
	writeCertificates(t, dir+"/ca", next)
	if _, err := io.Copy(io.Discard, stream.Body); err != nil || stream.StatusCode != 200 {
		t.Errorf("the stream ends with %v, after %s", err, stream.Status)
	}
	want("the old authority's, once that is removed", caller, 503, 401)

	e2e.Eventually(t, "the certificate in the access log", func() bool {
		text, _ := os.ReadFile(dir + "/log")
		return bytes.Contains(text, fmt.Appendf(nil, `"client":"CN=checkout","client_serial":"%X"`, renewed.Leaf.SerialNumber.Bytes()))
	})
}
