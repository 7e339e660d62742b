package audit

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sort"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A file of flows has what each processor has paid each other one since the audit began. A period's net positions are the
// difference of two such sets of sums, each found by a binary search.
//
// After the heading, each block has a line: a flowRecord and its CRC, in base64, so that a reader can find one from any offset.
const (
	flowsHeading = "tidewater flows 1\n"
	// A record has the sums that its block changed, and all of them if its height is a multiple of wholeEvery.
	wholeEvery = 64
)

type flowRecord struct {
	network            canon.Hash
	height             uint64
	time               int64
	previous, position uint64 // the last before the block, and the last in it
	sums               []flowSum
}

type flowSum struct {
	payer, payee ledger.ProcessorID
	sum          ledger.Money
}

// Code implements canon.Value.
func (r *flowRecord) Code(c *canon.Codec) {
	r.network.Code(c)
	canon.U64(c, &r.height)
	canon.U64(c, &r.time)
	canon.U64(c, &r.previous)
	canon.U64(c, &r.position)
	canon.Values(c, &r.sums, ledger.MaxTips*ledger.MaxTips)
}

// Code implements canon.Value.
func (s *flowSum) Code(c *canon.Codec) {
	canon.U16(c, &s.payer)
	canon.U16(c, &s.payee)
	s.sum.Code(c)
}

// writeFlows adds a whole block, which follows a position.
func (a *auditor) writeFlows(t *tally, previous uint64) {
	r := flowRecord{network: a.founding.Network, height: t.header.Height, time: t.header.Time, previous: previous, position: t.header.Position}
	t.paid.each(func(payer, payee ledger.ProcessorID, paid ledger.Money) {
		sum := a.flows.of(payer, payee)
		*sum = sum.Plus(paid)
	})
	listed := t.paid
	if r.height%wholeEvery == 0 {
		listed = a.flows
	}
	listed.each(func(payer, payee ledger.ProcessorID, _ ledger.Money) {
		r.sums = append(r.sums, flowSum{payer, payee, *a.flows.of(payer, payee)})
	})
	data := canon.Encode(&r)
	data = binary.BigEndian.AppendUint32(data, crc32.Checksum(data, crcTable))
	a.exports.flows.write(append(base64.StdEncoding.AppendEncode(nil, data), '\n'))
}

// Flows are the net positions of a period, as far as a file of flows goes.
type Flows struct {
	Settlement
	Network canon.Hash
	// Position and Time are those of the file's last block.
	Position uint64
	Time     time.Time
	// Logged is when Position was logged, which tells one log from another. It is zero if the file has no entry.
	Logged time.Time
}

// ErrBeforeFlows refuses a period that begins before a file of flows does, since its audit started at a checkpoint.
var ErrBeforeFlows = errors.New("the period begins before the flows do")

// ReadFlows returns everyone's net positions from one time until before another. A zero time sets no limit. An audit may be
// writing the file.
func ReadFlows(path string, since, before time.Time) (*Flows, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	heading := make([]byte, len(flowsHeading))
	if _, err := io.ReadFull(file, heading); string(heading) != flowsHeading {
		return nil, errors.Join(fmt.Errorf("%s does not begin as this release's audit --flows writes it", path), err)
	}
	f := flowsFile{File: file}
	f.size, f.err = file.Seek(0, io.SeekEnd)

	var first *flowRecord
	f.scan(0, func(r *flowRecord) bool { first = r; return false })
	latest := f.last(func(*flowRecord) bool { return true })
	if first == nil || latest == nil {
		return nil, cmp.Or(f.err, fmt.Errorf("%s has no block yet", path))
	}
	if began := time.Unix(0, first.time).UTC(); first.height > 1 && since.Before(began) {
		return nil, fmt.Errorf("%w, at %s", ErrBeforeFlows, began.Format(time.RFC3339Nano))
	}
	start, end := f.last(func(r *flowRecord) bool { return time.Unix(0, r.time).Before(since) }), latest
	if !before.IsZero() {
		end = f.last(func(r *flowRecord) bool { return time.Unix(0, r.time).Before(before) })
	}
	nothing := &flowRecord{height: first.height - 1, position: first.previous}
	start, end = cmp.Or(start, nothing), cmp.Or(end, nothing)

	n := netting{Settlement: Settlement{Range: Range{Since: since, Before: before}, Closed: end.height < latest.height}}
	atStart, atEnd := f.sumsAt(first.height, start.height), f.sumsAt(first.height, end.height)
	if start.position < end.position {
		n.First, n.Last, n.Sent = start.position+1, end.position, atEnd
		atStart.each(func(payer, payee ledger.ProcessorID, earlier ledger.Money) {
			sum := n.Sent.of(payer, payee)
			*sum = sum.Minus(earlier)
		})
	}
	logged := f.last(func(r *flowRecord) bool { return r.previous < latest.position })
	if f.err != nil {
		return nil, f.err
	}
	flows := &Flows{Settlement: *n.settlement(), Network: latest.network, Position: latest.position, Time: time.Unix(0, latest.time).UTC()}
	if logged != nil {
		flows.Logged = time.Unix(0, logged.time)
	}
	return flows, nil
}

// flowsFile reads a file of flows up to one size. After an error it has no records.
type flowsFile struct {
	*os.File
	size int64
	err  error
}

// scan visits the records that begin after an offset, for as long as visit returns true. It leaves out an unfinished last one.
func (f *flowsFile) scan(offset int64, visit func(*flowRecord) bool) {
	lines := bufio.NewReader(io.NewSectionReader(f, offset, f.size-offset))
	for at := offset; f.err == nil; {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) && at+int64(len(line)) == f.size {
			return
		} else if err != nil { // as when a resumed audit has cut the file back
			f.err = fmt.Errorf("reading %s: %w", f.Name(), err)
		} else if at > offset {
			if r, intact := decodeFlowLine(line); !intact {
				f.err = fmt.Errorf("%s is damaged at byte %d", f.Name(), at)
			} else if !visit(r) {
				return
			}
		}
		at += int64(len(line))
	}
}

func decodeFlowLine(line []byte) (r *flowRecord, intact bool) {
	data, err := base64.StdEncoding.AppendDecode(nil, line)
	r, end := new(flowRecord), len(data)-crc32.Size
	return r, err == nil && end >= 0 && crc32.Checksum(data[:end], crcTable) == binary.BigEndian.Uint32(data[end:]) && canon.Decode(data[:end], r) == nil
}

// scanFromLast is scan from the last record that is early, or from the start if none is. Those must all come first.
func (f *flowsFile) scanFromLast(early, visit func(*flowRecord) bool) {
	const step = 64 // less than any line
	steps := sort.Search(int(f.size/step), func(i int) bool {
		late := true
		f.scan(int64(i)*step, func(r *flowRecord) bool { late = !early(r); return false })
		return late
	})
	f.scan(int64(max(steps-1, 0))*step, visit)
}

// last returns the last record that is early, or nil.
func (f *flowsFile) last(early func(*flowRecord) bool) (last *flowRecord) {
	f.scanFromLast(early, func(r *flowRecord) bool {
		if early(r) {
			last = r
		}
		return last == r
	})
	return last
}

// sumsAt returns the sums after a block, in a file that begins with another. They rest on every line since the last that has them all.
// The next line must be there too, or a period that seems to end with this block may have had more. A pipe may have repeated lines.
func (f *flowsFile) sumsAt(first, height uint64) (sums paid) {
	whole := height - height%wholeEvery
	next := max(first, whole)
	f.scanFromLast(func(r *flowRecord) bool { return r.height <= whole }, func(r *flowRecord) bool {
		if r.height > next {
			f.err = fmt.Errorf("%s lacks the line of block %d; have an audit write it afresh", f.Name(), next)
		}
		if r.height != next {
			return f.err == nil
		}
		next++
		if r.height > height {
			return false
		}
		for _, s := range r.sums {
			*sums.of(s.payer, s.payee) = s.sum
		}
		return true
	})
	return sums
}
