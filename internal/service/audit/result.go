package audit

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A result has this line, a record for each block's tally, an empty record, a record with the conclusion, the balances, and
// a signature of all that follows the line. No header counts transfers or lists keys, so for those the signature is the only proof.
const resultHeading = "tidewater audit result 1\n"

// Code implements canon.Value, for what a result keeps of a tally.
func (t *tally) Code(c *canon.Codec) {
	t.header.Code(c)
	canon.U64(c, &t.sums.Position)
	canon.U64(c, &t.sums.Transfers)
	canon.U64(c, &t.sums.Posted)
	t.sums.Issued.Code(c)
	t.sums.Redeemed.Code(c)
	t.sums.Held.Code(c)
	canon.Bool(c, &t.authorityNamed)
	t.completes.Code(c)
	packed := make([]byte, 0, len(t.uses)*useSize)
	for _, u := range t.uses {
		packed = u.append(packed)
	}
	if canon.Bytes(c, &packed, maxRecord); len(packed)%useSize != 0 {
		c.Fail("a key is cut short")
	} else if c.Reading() {
		t.uses = make([]use, len(packed)/useSize)
		for i := range t.uses {
			t.uses[i] = readUse(packed[i*useSize:])
		}
	}
}

// conclusion is how a stretch ended.
type conclusion struct {
	standing
	Accounts []int  // in each book
	Last     []byte // the last block, and the amendments that lead to its roster
	Adrift   bool   // nothing has tied that block to a trusted roster
}

// standing is what all stretches that end at one position must agree on.
type standing struct {
	Suspended []ledger.ProcessorID
	Embargoed int
	Balances  canon.Hash
}

func lastBlock(b *proof.Block, amendments *[]*ledger.Amendment) canon.Value {
	return canon.Func(func(c *canon.Codec) {
		b.Code(c)
		ledger.CodeAmendments(c, amendments)
	})
}

// writeBalances writes only money, which a join can check, and no marks of closed accounts.
func writeBalances(w io.Writer, balances [][]int64) {
	money := make([]int64, chain.ChunkAccounts)
	for _, book := range balances {
		for chunk := range slices.Chunk(book, chain.ChunkAccounts) {
			for i, stored := range chunk {
				money[i] = ledger.Available(stored)
			}
			_ = binary.Write(w, binary.BigEndian, money[:len(chunk)]) // neither a hash nor an output fails here
		}
	}
}

func hashBalances(balances [][]int64) canon.Hash {
	sum := sha256.New()
	writeBalances(sum, balances)
	return canon.Hash(sum.Sum(nil))
}

// conclude ends the result. A resumed audit cuts that ending off again.
func (a *auditor) conclude(balances [][]int64) error {
	if a.exports.result == nil {
		return nil
	}
	if a.last == nil {
		return errors.New("the audit has checked no block, so it has no result")
	}
	c := conclusion{standing: standing{a.report.Suspended, a.report.Embargoed, hashBalances(balances)}, Adrift: a.adrift}
	c.Last = canon.Encode(lastBlock(a.last, &a.state.Roster().Amendments))
	for _, book := range balances {
		c.Accounts = append(c.Accounts, len(book))
	}
	return c.write(a.exports.result, balances, a.founding.Network, a.Key)
}

func (c *conclusion) write(o *output, balances [][]int64, network canon.Hash, key *keys.Private) error {
	text, err := json.Marshal(c)
	o.writeRecord(nil)
	o.writeRecord(text)
	writeBalances(o, balances)
	if err := errors.Join(err, o.flush(), checkStart(o.file.Name(), o.extent())); err != nil {
		return err
	}
	file, body, err := openHeaded(o.file.Name(), resultHeading, "an audit's result")
	if err != nil {
		return err
	}
	defer file.Close()
	message, err := resultMessage(network, body)
	if err != nil {
		return err
	}
	signature := key.Sign(message)
	o.write(signature[:])
	return o.sync()
}

func resultMessage(network canon.Hash, body io.Reader) (canon.Hash, error) {
	sum := sha256.New()
	_, err := io.CopyBuffer(sum, body, make([]byte, fileBuffer))
	return canon.Sum("audit-result", network[:], sum.Sum(nil)), err
}

// result reads a result whose signature holds.
type result struct {
	*os.File
	records *bufio.Reader
	next    *tally // nil after the last
}

func openResult(path string, network canon.Hash, signer keys.Public) (*result, error) {
	file, body, err := openHeaded(path, resultHeading, "an audit's result")
	if err != nil {
		return nil, err
	}
	var signature keys.Signature
	size := max(0, body.Size()-int64(len(signature)))
	_, _ = body.ReadAt(signature[:], size) // one that cannot be read does not verify
	message, err := resultMessage(network, io.NewSectionReader(body, 0, size))
	r := &result{File: file, records: bufio.NewReader(io.NewSectionReader(body, 0, size))}
	if err == nil && !signer.Verify(message, signature) {
		err = r.wrong("it is unfinished, has been changed, or is of another key or network")
	}
	if err == nil {
		err = r.advance()
	}
	if err == nil && r.next == nil {
		err = r.wrong("it has no block")
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

func (r *result) wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s: %w", ErrBadResult, r.Name(), fmt.Errorf(format, args...))
}

func (r *result) advance() error {
	record, err := readRecord(r.records)
	if r.next = nil; err == nil && len(record) > 0 {
		r.next = new(tally)
		err = canon.Decode(record, r.next)
	}
	if err != nil {
		return r.wrong("%w", err)
	}
	return nil
}

// conclusion follows the last tally.
func (r *result) conclusion() (c conclusion, err error) {
	record, err := readRecord(r.records)
	if err := errors.Join(err, json.Unmarshal(record, &c)); err != nil {
		return c, r.wrong("%w", err)
	}
	return c, nil
}

// balances follow the conclusion.
func (r *result) balances(c *conclusion) ([][]int64, error) {
	balances := make([][]int64, len(c.Accounts))
	for i, accounts := range c.Accounts {
		if accounts < 0 || accounts > ledger.MaxAccounts {
			return nil, r.wrong("no book has %d accounts", accounts)
		}
		balances[i] = make([]int64, accounts)
		for chunk := range slices.Chunk(balances[i], chain.ChunkAccounts) {
			if err := binary.Read(r.records, binary.BigEndian, chunk); err != nil {
				return nil, r.wrong("its balances: %w", err)
			}
		}
	}
	if hashBalances(balances) != c.Balances {
		return nil, r.wrong("its balances do not have their hash")
	}
	return balances, nil
}
