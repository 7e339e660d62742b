//go:build long

package gateway_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

// These derive keys as 5151f1b8 does, and as any caller can.

func turnKey(paid api.Result, turn uint64) ledger.Key {
	sum := canon.Sum("return", binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, paid.Position), turn))
	return ledger.DatedKey(paid.Time, [16]byte(sum[:]))
}

func answerKey(kind ledger.Kind, hold, attempt uint64) ledger.Key {
	sum := canon.Sum("answer", (&ledger.Entry{Kind: kind, Resolves: hold}).Append(nil), binary.BigEndian.AppendUint64(nil, attempt))
	sum[6] &= 0x0f
	return ledger.Key(sum[:])
}

// takeKeys has a caller of processor 1 log an entry of some kind under each key. Now and then, another processor's entry comes next.
func takeKeys(t *testing.T, random *rand.Rand, payer, payee *api.Caller, keys ...ledger.Key) {
	for len(keys) > 0 {
		var transfers []api.Transfer
		for _, key := range keys[:1+random.IntN(len(keys))] {
			own := transfer(0, "1:400", "1:401", []int64{1, 1, 2 * opening}[random.IntN(3)])
			own.Key, own.Linked = key, random.IntN(4) == 0
			transfers = append(transfers, own)
		}
		transfers[len(transfers)-1].Linked, keys = false, keys[len(transfers):]
		pay(t, payee, transfers...)
		between := transfer(0, "0:400", "0:401", 1)
		between.Key = client.NewKey()
		pay(t, payer, between)
	}
}

func returnOf(paid api.Result, account int, amount int64) api.Transfer {
	back := transfer(0, fmt.Sprint("1:", account), fmt.Sprint("0:", account), amount)
	back.Key, back.Returns = client.NewKey(), paid.Position
	return back
}

// tryReturns reports whether a chain of returns is posted. Any other answer but not_returnable fails the test.
func tryReturns(t *testing.T, c *api.Caller, chain ...api.Transfer) (posted bool) {
	for i := range chain {
		chain[i].Linked = i+1 < len(chain)
	}
	var answer api.Results
	if err := c.Post(t.Context(), "/v1/transfers?wait=1m", api.Transfers{Transfers: chain}, &answer); err != nil {
		want(t, fmt.Sprint("whether this refuses a return for its amount: ", err), strings.Contains(err.Error(), client.ErrNotReturnable.Error()), true)
		return false
	}
	want(t, "a return", fmt.Sprint(answer.Results[0].Status, " ", answer.Results[0].Outcome), "committed posted")
	return true
}

func TestKeysThatACallerHasTakenBlockNoReturnAndNoAnswer(t *testing.T) {
	seeded(t, 3, "", func(t *testing.T, n simulated, random *rand.Rand) {
		const horizon = 5 * time.Second
		b := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}
		for account := range 4 {
			paid := pay(t, b.payer, transfer(uint64(1+account), fmt.Sprint("0:", account), fmt.Sprint("1:", account), 10))[0]
			var keys []ledger.Key
			share := []float64{0.3, 0.7, 1}[random.IntN(3)]
			for turn := range []uint64{4, 12, 600}[random.IntN(3)] {
				if random.Float64() < share {
					keys = append(keys, turnKey(paid, turn))
				}
			}
			payee, left := b.payee, int64(10)
			if account == 0 { // a long run behind a free turn, which a gateway has forgotten
				keys = nil
				for turn := range uint64(300) {
					keys = append(keys, turnKey(paid, 1+turn))
				}
			}
			if takeKeys(t, random, b.payer, b.payee, keys...); account == 0 {
				time.Sleep(4 * horizon)
				payee = n.ready(t, 1, gateway.Config{Standby: true, Horizon: horizon, KeepUndated: true}).Caller
				want(t, "a chain at a gateway with a horizon", tryReturns(t, payee, returnOf(paid, account, 1), returnOf(paid, account, 1)), true)
				left -= 2
			}
			for left > 0 && !t.Failed() {
				first, second := 1+random.Int64N(5), 1+random.Int64N(3)
				var posted bool
				switch random.IntN(3) {
				case 0:
					second, posted = 0, tryReturns(t, payee, returnOf(paid, account, first))
				case 1:
					posted = tryReturns(t, payee, returnOf(paid, account, first), returnOf(paid, account, second))
				default:
					status := b.send(t, payee, pacs004(uuid.NewString()[:30], tag("OrgnlClrSysRef", paid.Position), fmt.Sprint("0.00", first))).statuses()
					second, posted = 0, status == "ACSC"
					want(t, "whether a pacs.004 is final: "+status, posted || status == "RJCT AM09", true)
				}
				if want(t, "whether a return is posted", posted, first+second <= left); posted {
					left -= first + second
				}
			}
			want(t, "one more", tryReturns(t, payee, returnOf(paid, account, 1)), false)
		}

		// The keys are those of both answers to each of the next holds, and their first attempts.
		const attempts, holds = 3, 6
		first := read[api.Health](t, b.payer, "/v1/status").Position + 200
		var keys []ledger.Key
		for hold := first; hold < first+2*holds; hold++ {
			for _, kind := range []ledger.Kind{ledger.Accept, ledger.Refuse} {
				for attempt := range uint64(attempts) {
					if key := answerKey(kind, hold, attempt); kind == ledger.Accept && random.IntN(3) == 0 { // the very entry, but too early
						resolve(t, b.payee, api.Resolution{Key: key, Hold: hold, Action: "accept"})
					} else {
						keys = append(keys, key)
					}
				}
			}
		}
		takeKeys(t, random, b.payer, b.payee, keys...)
		b.send(t, b.payer, pacs008(credit(9, tag("UETR", uuid.NewString()), "1", "<SplmtryData/>"))) // it makes the deposit
		for filler := uint64(1000); pay(t, b.payer, transfer(filler, "0:400", "0:401", 1))[0].Position < first-1; {
			filler++
		}
		for range holds {
			uetr, answer := uuid.NewString(), [][2]string{{"ACSP", "ACSC"}, {"RJCT", "RJCT MS03"}}[random.IntN(2)]
			hold := b.begin(t, b.payer, pacs008(credit(9, tag("UETR", uetr), "1", "")))
			want(t, "whether the hold's keys are taken", hold >= first && hold < first+2*holds, true)
			for range 2 {
				want(t, "an answer", b.send(t, b.payee, pacs002(uetr, answer[0], "")).statuses(), answer[1])
			}
		}
	})
}

// Only the keys of the turns keep two programs from each returning all of a payment.
func TestAGatewayThatPassesNoTakenTurnContendsForTheSameOnes(t *testing.T) {
	t.Parallel()
	program, b := e2e.Released(t, "5151f1b8"), startBanks(t, "--protocol=6")
	earlier := b.Gateways[1]
	earlier.Command = slices.Concat([]string{program}, earlier.Command[1:])
	old := callerOf(b.another(t, &earlier, "--standby"))
	awaitPath(t, old, "/readyz")
	random := rand.New(rand.NewPCG(1, 0))
	for account := range 4 {
		paid := pay(t, b.payer, transfer(uint64(1+account), fmt.Sprint("0:", account), fmt.Sprint("1:", account), 10))[0]
		if account > 0 { // that release passes a taken turn only if the next entry is its processor's
			taken, next := transfer(0, "1:400", "1:401", 1), transfer(uint64(100+account), "1:400", "1:401", 1)
			taken.Key, taken.Linked = turnKey(paid, random.Uint64N(3)), true
			pay(t, old, taken, next)
		}
		var returning sync.WaitGroup
		for _, c := range []*api.Caller{old, b.payee} {
			returning.Go(func() {
				for range 3 {
					tryReturns(t, c, returnOf(paid, account, 3))
				}
			})
		}
		returning.Wait()
		want(t, "what is left of the payment", b.balances(t, account), "-1 1")
	}
}
