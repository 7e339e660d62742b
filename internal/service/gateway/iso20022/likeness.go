package iso20022

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Likeness is the same for a payment or a return and for any copy with other space around its identifiers or accounts. Unlike a key,
// it can be computed from the log. So it has only what every release has carried, and two transactions can share one.
type Likeness uint64

func likeness(e *ledger.Entry, texts ...string) Likeness {
	for i := range texts {
		texts[i] = Bare(texts[i])
	}
	sum := canon.Sum("message-likeness", fmt.Appendf(nil, "%d/%t/%q", e.Amount, e.Returns != 0, texts))
	return Likeness(binary.BigEndian.Uint64(sum[:]))
}

func likenessOf(e *ledger.Entry, message, creditor string, id IDs) Likeness {
	switch {
	case id.HasTxID():
		return likeness(e, id.Transaction)
	case e.Returns != 0: // no return carries its MsgId
		return likeness(e, "", fmt.Sprint(e.Returns), "")
	}
	return likeness(e, message, id.Instruction, id.EndToEnd, cmp.Or(creditor, e.To.String()))
}

// creditorOf tells apart the rows of a file that have no identifiers.
func creditorOf(payment node) string { return bareAccount(payment.quiet().at("CdtrAcct")) }

func visibleLikeness(e *ledger.Entry) Likeness {
	return likeness(e, fmt.Sprint(e.Returns, e.To.Processor), e.Reference)
}

// LoggedLikeness returns that of an entry, whose details are nil if they cannot be read.
func LoggedLikeness(e *ledger.Entry, d *Details) Likeness {
	if d == nil {
		return visibleLikeness(e)
	}
	id := IDs{Instruction: d.text("PmtId/InstrId"), EndToEnd: d.text("PmtId/EndToEndId"), Transaction: d.text("PmtId/TxId") + d.text("RtrId")}
	return likenessOf(e, d.text("MsgId"), creditorOf(node{element: d.root}), id)
}

// txIDLikeness is the same for all payments with one TxId, whatever else they say.
func txIDLikeness(id string) Likeness { return likeness(new(ledger.Entry), id) }

// PaddedTxID returns that of a logged payment's TxId, if that has space around it. Its key then shows nothing to a payment without.
func PaddedTxID(d *Details) (_ Likeness, padded bool) {
	id := d.text("PmtId/TxId")
	return txIDLikeness(id), Bare(id) != "" && Bare(id) != id
}

// TxIDLikenesses returns those by which a logged payment shows that it has used the TxId of this one.
func (t *Transaction) TxIDLikenesses() []Likeness {
	if !strings.HasSuffix(t.NamedBy, "TxId") || !t.HasTxID() {
		return nil
	}
	return []Likeness{txIDLikeness(t.Transaction), likeness(&t.Entry, t.Transaction)}
}

// Likenesses returns each LoggedLikeness that a copy of the transaction can have.
func (t *Transaction) Likenesses() []Likeness {
	return []Likeness{likenessOf(&t.Entry, t.message, t.creditor, t.IDs), visibleLikeness(&t.Entry)}
}
