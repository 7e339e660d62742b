package mesh

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"io"
	"net"
	"regexp"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
)

// recorder writes its own TLS records to validator 0, since Go's never change their keys unasked (RFC 8446, 5.2 and 7).
type recorder struct {
	net.Conn
	secret   []byte
	sequence byte
}

func (f *fixture) recorder(t *testing.T, key *keys.Private) *recorder {
	tcp, err := net.Dial("tcp", f.Roster.Validators[0].Address)
	must(t, err)
	t.Cleanup(func() { tcp.Close() })
	var secrets bytes.Buffer
	settings := newTLS(f.Roster.Network, key, wire.Spoken())
	settings.KeyLogWriter = &secrets
	c := tls.Client(tcp, settings)
	_, err = io.ReadFull(c, make([]byte, welcomeBytes))
	must(t, err)
	if c.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this machine does not prefer AES")
	}
	secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(secrets.String())[1])
	must(t, err)
	return &recorder{Conn: tcp, secret: secret}
}

func (r *recorder) expand(label string, length int) []byte {
	out, _ := hkdf.Expand(sha256.New, r.secret, string([]byte{0, byte(length), byte(6 + len(label))})+"tls13 "+label+"\x00", length)
	return out
}

// put sends a short record, whose last byte is its type. Once the validator has hung up, that does nothing.
func (r *recorder) put(plain ...byte) {
	block, _ := aes.NewCipher(r.expand("key", 16))
	aead, _ := cipher.NewGCM(block)
	header, nonce := []byte{23, 3, 3, 0, byte(len(plain) + aead.Overhead())}, r.expand("iv", 12)
	nonce[11] ^= r.sequence
	r.sequence++
	_, _ = r.Write(aead.Seal(bytes.Clone(header), nonce, plain, header))
}

func (r *recorder) updateKeys() {
	r.put(24, 0, 0, 1, 0, 22)
	r.secret, r.sequence = r.expand("traffic upd", 32), 0
}

func TestRecordsThatCarryNextToNothingEndTheConnection(t *testing.T) {
	for name, c := range map[string]struct {
		role           wire.Role
		updates, piece int // before each record of data, and the bytes in one
	}{
		"a processor's key updates":  {wire.Processor, 15, 1},
		"a validator's key updates":  {wire.Validator, 15, 1},
		"key updates between frames": {wire.Validator, 15, 200},
		"a byte in each record":      {wire.Auditor, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			m, heard := f.start(0)
			r := f.recorder(t, []*keys.Private{f.Identities[1], f.Processors[0], f.Auditor}[c.role])
			r.updateKeys() // one now and then is no abuse
			r.put(append(encode(note(1)), 23)...)
			heard.expect(1)
			const frames = 8
			for range frames {
				for frame := encode(note(2)); len(frame) > 0; frame = frame[min(c.piece, len(frame)):] {
					for range c.updates {
						r.updateKeys()
					}
					r.put(append(bytes.Clone(frame[:min(c.piece, len(frame))]), 23)...)
				}
			}
			eventually(t, "it is shunned, or all is delivered", func() bool { return m.Stats().Shunned == 1 || len(heard.inbox) == frames })
			if len(heard.inbox) > 1 {
				t.Errorf("%d of its frames were delivered", len(heard.inbox))
			}
		})
	}
}

// They are written as fast as the kernel takes them, so thousands lie in the socket at once.
func TestHonestRecordsOfEverySizeAreNoAbuse(t *testing.T) {
	f := newFixture(t)
	m, heard := f.start(0)
	raw := f.raw(f.Identities[1])
	raw.socket.gather()
	var frames []queued
	for n := range 40_000 {
		frames = append(frames, queued{frame: encode(note(uint64(n)))})
		if n%1000 == 0 { // these end just short of, at and just past the end of a record
			frames = append(frames, queued{frame: encode(&wire.Chunk{Data: make([]byte, 16<<10-40+n/1000)})})
		}
	}
	must(t, raw.write(frames, nil))
	for range frames {
		heard.next()
	}
	if m.Stats().Shunned != 0 {
		t.Error("it was shunned")
	}
}
