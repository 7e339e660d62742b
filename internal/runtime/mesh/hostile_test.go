package mesh

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/connlimit"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func lengths(values ...uint32) (b []byte) {
	for _, v := range values {
		b = binary.BigEndian.AppendUint32(b, v)
	}
	return b
}

// awaitClosed fails unless the other side ends the connection, well before a handshake would time out.
func awaitClosed(t *testing.T, c net.Conn) {
	t.Helper()
	must(t, c.SetReadDeadline(time.Now().Add(handshakeTimeout*3/4)))
	if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection stayed open")
	}
}

func TestWrongKeysAreRefused(t *testing.T) {
	f := newFixture(t)
	_, heard := f.start(0)
	otherNetwork := *f.Roster
	otherNetwork.Network[0]++
	for name, c := range map[string]struct {
		roster *ledger.Roster
		key    *keys.Private
		dial   ledger.ValidatorID
	}{
		"a stranger":                  {f.Roster, keys.Generate(), 0},
		"an operator":                 {f.Roster, f.Operators[0], 0},
		"the validator itself":        {f.Roster, f.Identities[0], 0},
		"a client of another network": {&otherNetwork, f.Processors[0], 0},
		"another at 1's address":      {f.Roster, f.Processors[0], 1},
	} {
		p, client := f.pool(c.roster, c.key, map[ledger.ValidatorID]string{1: f.Roster.Validators[0].Address})
		p.Send(note(1), c.dial)
		if news := <-client.links; news.up || len(heard.inbox) > 0 {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestBadFramesEndTheConnection(t *testing.T) {
	for name, c := range map[string]struct {
		role  wire.Role
		bytes []byte
	}{
		"garbage":               {wire.Validator, append(lengths(3), 1, 200, 3)},
		"oversized":             {wire.Validator, lengths(64 << 20)},
		"oversized for a role":  {wire.Auditor, lengths(freeBytes + 1)},
		"oversized bulk":        {wire.Validator, lengths(bulkBit|8, 1<<30)},
		"bulk from a client":    {wire.Processor, lengths(bulkBit|8, 4, 0)},
		"piece beyond its end":  {wire.Validator, lengths(bulkBit|100, 10)},
		"piece without a frame": {wire.Validator, lengths(bulkBit|2, 0)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			m, heard := f.start(0)
			raw := f.raw([]*keys.Private{f.Identities[1], f.Processors[0], f.Auditor}[c.role])
			_, err := raw.tls.Write(c.bytes)
			must(t, err)
			awaitClosed(t, raw.tls)
			if m.Stats().Shunned != 1 || len(heard.inbox) > 0 {
				t.Errorf("%d were shunned, and %d messages delivered", m.Stats().Shunned, len(heard.inbox))
			}
		})
	}
}

func TestUnaskedBulkIsSkipped(t *testing.T) {
	f := newFixture(t)
	a, heardA := f.start(0)
	b, heardB := f.start(1)
	b.Send(to(0, &wire.GetPage{}))
	heardA.next()
	must(t, a.Stream(t.Context(), wire.ToValidator(1), large(1)))
	must(t, a.Stream(t.Context(), wire.ToValidator(1), large(2)))
	a.Send(to(1, note(3)))
	if page, ok := heardB.next().message.(*wire.Page); !ok || page.Request != 1 {
		t.Fatal("the answer that was asked for did not come")
	}
	heardB.expect(3)
}

func TestStalledFramesGiveWay(t *testing.T) {
	f := newFixture(t)
	m, heard := f.start(0)
	m.budget.limit = 4 * firstAllocation
	used := func() int {
		m.budget.mu.Lock()
		defer m.budget.mu.Unlock()
		return m.budget.used
	}
	var stalled []*conn
	for i := range 4 {
		stalled = append(stalled, f.raw(f.Identities[2+i]))
		_, err := stalled[i].tls.Write(lengths(4<<20, 0))
		must(t, err)
		eventually(t, "only a first allocation is made", func() bool { return used() == (i+1)*firstAllocation })
	}
	honest, _ := f.start(1)
	honest.Send(to(0, large(1)))
	heard.next()
	awaitClosed(t, stalled[0].tls)
	if used() > m.budget.limit {
		t.Errorf("%d bytes are in use", used())
	}
}

func TestConnectionsForOneKeyAreBounded(t *testing.T) {
	f := newFixture(t)
	m, _ := f.start(0)
	for range 2*maxPerKey + 1 {
		f.raw(f.Processors[0])
	}
	eventually(t, "the others are closed", func() bool { return m.Stats().Connections[wire.Processor] == maxPerKey })
}

func TestStrangersCannotFillTheLobby(t *testing.T) {
	f := newFixture(t)
	_, heard := f.start(0)
	var silent []net.Conn
	for range maxHandshakes + 1 {
		c, err := net.Dial("tcp", f.Roster.Validators[0].Address)
		must(t, err)
		defer c.Close()
		silent = append(silent, c)
	}
	awaitClosed(t, silent[0])
	p, _ := f.pool(f.Roster, f.Processors[0], nil)
	p.Send(note(1), 0)
	heard.expect(1)

	// One record after another of a client hello that claims to be 60 KB long.
	record := append([]byte{22, 3, 1, 0x10, 0, 1, 0, 0xf0, 0}, make([]byte, 0x1000-4)...)
	talker := silent[maxHandshakes]
	_, _ = talker.Write(bytes.Repeat(record, 5))
	awaitClosed(t, talker)
}

// A fresh key costs nothing to make, so it must get no quota, queue or answer of its own.
func TestFreshKeysThatNeverReadLeaveNothingBehind(t *testing.T) {
	const strangers = 200
	f := newFixture(t)
	m, heard := f.start(0)
	for range strangers {
		c, err := tls.Dial("tcp", f.Roster.Validators[0].Address, newTLS(f.Roster.Network, keys.Generate(), wire.Spoken()))
		must(t, err) // the dialler's side of a handshake ends before its key is judged
		defer c.Close()
		_, _ = c.Write(encode(&wire.GetBlocks{From: 1, Count: 1}))
	}
	eventually(t, "all are refused", func() bool { return m.Stats().Refused == strangers })
	m.lobby.mu.Lock()
	waiting := m.lobby.count
	m.lobby.mu.Unlock()
	if s := m.Stats(); waiting != 0 || s.Connections != [3]int{} || s.QueuedBytes != 0 || len(heard.inbox) > 0 {
		t.Errorf("%d are waiting, %d messages were delivered, and the mesh has %+v", waiting, len(heard.inbox), s)
	}
	p, _ := f.pool(f.Roster, f.Processors[0], nil)
	p.Send(note(1), 0)
	heard.expect(1)
}

func TestHandshakesFromOneHostAreRationed(t *testing.T) {
	f := newFixture(t)
	m, _ := f.start(0)
	forgetHosts(m)
	allow := func(burst int, allowances ...*rate.Limiter) {
		for _, allowance := range allowances {
			allowance.SetLimit(0)
			allowance.SetBurst(burst)
		}
	}
	p, _ := f.pool(f.Roster, f.Processors[0], nil)
	refused := func(whose string) {
		if _, err := p.dial(wire.ToValidator(0)); err == nil {
			t.Errorf("a handshake beyond %s allowance was answered", whose)
		}
	}
	allow(1, m.lobby.allowances[:]...)
	stranger, _ := f.pool(f.Roster, keys.Generate(), nil)
	_, _ = stranger.dial(wire.ToValidator(0)) // spends it
	refused("a stranger's")

	host := netip.MustParseAddr("127.0.0.1")
	m.lobby.recognize(f.Processors[0].Public(), host)
	allow(1, m.lobby.own[host])
	f.raw(f.Processors[0])
	refused("a member's")
}

// FuzzReader feeds a connection's reader any bytes. It must end, within its limits and owing nothing.
func FuzzReader(f *testing.F) {
	frame := encode(note(1))
	f.Add(frame)
	f.Add(slices.Concat(lengths(bulkBit|6), frame[:6], frame, lengths(bulkBit|uint32(len(frame)-6)), frame[6:], lengths(0)))
	f.Add(lengths(bulkBit|4, 0, 200<<10, 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		c, b := new(conn), &budget{limit: arrivingBytes}
		c.owed.Store(1)
		r := reader{conn: c, in: bytes.NewReader(data), records: new(records), budget: b, asked: b, progress: new(link).progress, limits: limits{prompt: 1 << 20, bulk: 2 << 20, onlyAsked: true}}
		delivered := 0
		_ = r.run(func(frame []byte) error {
			delivered += lengthBytes + len(frame)
			return nil
		})
		if delivered > len(data) || b.used != 0 || len(b.claims) != 0 {
			t.Errorf("%d bytes gave %d, and left %d claimed", len(data), delivered, b.used)
		}
	})
}

// stallFiveAnswers has five peers that were asked each announce a large answer, and send nothing more.
func stallFiveAnswers(t *testing.T, limit int) *Mesh {
	f := newFixture(t)
	m, heard := f.start(0)
	m.asked.limit = limit
	for id := ledger.ValidatorID(1); id <= 5; id++ {
		_, err := f.askedPeer(m, heard, id).tls.Write(lengths(bulkBit|1<<20, 32<<20, 0))
		must(t, err)
	}
	return m
}

func TestStalledAnswersGiveWay(t *testing.T) {
	m := stallFiveAnswers(t, 4*firstAllocation)
	eventually(t, "one of five is dropped", func() bool { return m.Stats().Connections[wire.Validator] == 4 })
}

func TestLengthsAloneCrowdOutNoAnswer(t *testing.T) {
	b := &stallFiveAnswers(t, 4*askedAllocation).asked
	eventually(t, "all five are arriving", func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return len(b.claims) == 5 && b.used > askedAllocation
	})
}

func TestASubnetIsOneHost(t *testing.T) {
	host := func(address string) netip.Addr { return connlimit.Host(netip.MustParseAddr(address)) }
	if host("2001:db8::1") != host("2001:db8::ffff:2") || host("::ffff:192.0.2.1") != host("192.0.2.1") {
		t.Error("one machine can pass for many")
	}
	if host("2001:db8::1") == host("2001:db8:0:1::1") || host("::ffff:192.0.2.1") == host("::ffff:192.0.2.2") {
		t.Error("two machines share an allowance")
	}
}

func TestStrangersCannotSpendAMembersAllowance(t *testing.T) {
	f := newFixture(t)
	m, _ := f.start(0)
	forgetHosts(m)
	f.raw(f.Processors[0])
	eventually(t, "it is in", func() bool { return m.Stats().Connections[wire.Processor] == 1 })
	spendSharedAllowances(m)
	f.raw(f.Processors[0])
}

func TestStrangersCannotDelayAValidatorsFirstConnection(t *testing.T) {
	f := newFixture(t)
	m, _ := f.start(0)
	spendSharedAllowances(m)
	f.raw(f.Identities[1])
}

func TestHandshakesBeyondThePaceWait(t *testing.T) {
	const interval, count = 100 * time.Millisecond, 4
	f := newFixture(t)
	m, _ := f.start(0)
	m.lobby.pace.SetLimit(rate.Every(interval))
	m.lobby.pace.SetBurst(1)
	began := time.Now()
	for id := range count {
		f.raw(f.Identities[1+id])
	}
	if took := time.Since(began); took < (count-1)*interval {
		t.Errorf("%d handshakes took only %v", count, took)
	}
}

// forgetHosts makes the test's machine a stranger, although the roster puts every validator on it.
func forgetHosts(m *Mesh) {
	m.lobby.mu.Lock()
	defer m.lobby.mu.Unlock()
	clear(m.lobby.lastHost)
	clear(m.lobby.own)
}

// spendSharedAllowances does what strangers at a few hundred addresses would.
func spendSharedAllowances(m *Mesh) {
	for _, allowance := range m.lobby.allowances {
		allowance.SetLimit(0)
		allowance.SetBurst(0)
	}
}
