package messages

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Some faults come of a transaction's headers, or of what is not logged yet. Such a transaction may be sent again unchanged, so its
// rejection cannot bar it for good, as those of rejections.go do. But a copy that was sent earlier must not take effect after the RJCT,
// and nothing in a request shows how long it has waited on its way.
//
// So each transaction has a fence: a series of claims, of which the even ones close it and the odd ones open it. A rejection is told only once
// it is closed. A sound copy that finds it closed only opens it, and is pending. A copy takes effect only if the fence has been open
// since that copy arrived. A sender that has corrected its message sends it again, which a delayed request does not.

// fence is the claim of that series which a transaction makes, or else needs to be free.
type fence struct {
	keys     []ledger.Key // with the present one first
	opens    bool
	closings uint64 // before it
}

// needsFence reports whether another copy of a faulty transaction may have been found sound.
func needsFence(t *iso20022.Transaction) bool {
	return t.Circumstantial || t.Fault.Code == iso20022.NoOriginal
}

// fenceName is the same for all copies of a transaction, as it was read.
func fenceName(t *iso20022.Transaction) canon.Hash {
	var payment uint64 // an answer has no key, and may leave it to its group to name the payment
	if o := &t.Original; t.Entry.Key == (ledger.Key{}) && t.UETR == "" && !t.HasTxID() && len(o.Positions) > 0 {
		payment = o.Positions[len(o.Positions)-1]
	}
	key := t.CommonKey()
	return canon.Sum("message-fence", key[:], t.Details.Trimmed[:], binary.BigEndian.AppendUint64(nil, payment))
}

// heldByFence is the status of a sound copy that has met its fence.
func heldByFence() iso20022.Status {
	return iso20022.Undecided("This is not submitted, since a copy of it has been rejected, and it may have been sent before that.",
		"Send it again if it is still wanted.")
}

// findFences returns those of some transactions. If any has a fault, the gateway must have caught up since the message came.
func (x *exchange) findFences(ctx context.Context, n *naming, indexes []int) (map[int]fence, error) {
	fences, searching := make(map[int]fence, len(indexes)), slices.Clone(indexes)
	for number := uint64(0); len(searching) > 0; number++ {
		var wanted []ledger.Key
		next := make(map[int]fence, len(searching))
		for _, i := range searching {
			sum := canon.Sum("message-fence-claim", x.fenceNames[i][:], binary.BigEndian.AppendUint64(nil, number))
			next[i] = fence{n.spellings(iso20022.KeyLike(x.transactions[i].Entry.Key, sum)), number%2 == 1, (number + 1) / 2}
			wanted = append(wanted, next[i].keys...)
		}
		known, err := x.Client.Known(ctx, wanted...)
		if err != nil {
			return nil, err
		}
		searching = slices.DeleteFunc(searching, func(i int) bool {
			faulty := x.transactions[i].Fault != nil
			if !faulty || !next[i].opens { // a rejection repeats the claim that has closed it, which adds nothing to the log
				fences[i] = next[i]
			}
			if faulty {
				return !next[i].isLoggedBy(math.MaxUint64, known)
			}
			return !next[i].isLoggedBy(x.arrived, known)
		})
	}
	return fences, nil
}

// openForEach is for answers that have a TxId and no UETR. Payers can use the same TxId, so those to different payments may share a
// fence. Each payment therefore has an opening of its own too. It returns the claims to log beside those of the fences.
func (x *exchange) openForEach(ctx context.Context, n *naming, fences map[int]fence) (claims []ledger.Entry, _ error) {
	for i, f := range fences {
		if t := &x.transactions[i]; t.Fault != nil || t.UETR != "" || !t.HasTxID() || f.closings == 0 {
			continue
		}
		sum := canon.Sum("message-fence-opening", x.fenceNames[i][:],
			binary.BigEndian.AppendUint64(nil, f.closings), binary.BigEndian.AppendUint64(nil, x.statuses[i].Position))
		own := fence{keys: n.spellings(iso20022.KeyLike(ledger.Key{}, sum)), opens: true}
		if f.opens {
			claims = append(claims, own.claim(n.era))
		} else if known, err := x.Client.Known(ctx, own.keys...); err != nil {
			return nil, err
		} else if !own.isLoggedBy(x.arrived, known) {
			fences[i] = own
		}
	}
	return claims, nil
}

func (f fence) isLoggedBy(position uint64, known map[ledger.Key]client.Result) bool {
	return slices.ContainsFunc(f.keys, func(key ledger.Key) bool { return known[key].Position != 0 && known[key].Position <= position })
}

func (f fence) claim(era ledger.Era) ledger.Entry {
	return ledger.Entry{Kind: ledger.Claim, Key: f.keys[0], Condition: &ledger.Condition{Era: era}}
}
