//go:build long

package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/memos"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// follower fetches as a bank does, by a cursor or by positions.
type follower struct {
	*api.Caller
	query, from string
	given       []uint64
}

// drain fetches until nothing comes within a wait.
func (f *follower) drain(t *testing.T, wait string) {
	for {
		answer, text := send(t, f.Caller, "GET", fmt.Sprint(messages, "?wait=", wait, "&", f.query, "=", f.from), nil)
		if answer.StatusCode != http.StatusOK && answer.StatusCode != http.StatusNoContent {
			t.Fatalf("%s=%s: %s", f.query, f.from, text)
		}
		if f.from = answer.Header.Get("Tidewater-Cursor"); f.query == "after" {
			f.from = answer.Header.Get("Tidewater-Position")
		}
		for position := range strings.FieldsSeq(document(text).all("ClrSysRef")) {
			f.given = append(f.given, document(tag("ClrSysRef", position)).position())
		}
		if answer.StatusCode == http.StatusNoContent {
			return
		}
	}
}

// twoDirectories starts both banks, and a standby of the payee whose directory has it at another account. It has a token that only reads.
func twoDirectories(t *testing.T, n simulated) (b *banks, stale, reader *api.Caller) {
	token, err := tokens.Add(n.Dir.GatewayGrants(1), "books", tokens.Read)
	must(t, err)
	present := gateway.Config{DirectoryFile: fileWith(t, "bic,account\nHARBNL2A,0:90\nQUAYIE2D,1:90\n")}
	b = &banks{payer: n.ready(t, 0, present).Caller, payee: n.ready(t, 1, present).Caller}
	standby := n.ready(t, 1, gateway.Config{Standby: true, DirectoryFile: fileWith(t, "bic,account\nQUAYIE2D,1:91\n")})
	return b, standby.Caller, withToken(standby, token)
}

func TestACursorGivesEveryPaymentThatIsMade(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, "--currency=TND:3 --time-limit=20s", func(t *testing.T, n simulated) {
				b, _, reader := twoDirectories(t, n)
				followers := []*follower{{Caller: reader, query: "cursor", from: "0"}, {Caller: reader, query: "limit=7&cursor", from: "0"}}
				random, plain := rand.New(rand.NewPCG(seed, 0)), map[uint64]time.Time{}
				var open, paid []uint64
				for step := range 60 {
					switch random.IntN(7) {
					case 0, 1:
						open = append(open, b.begin(t, b.payer, pacs008(routedCredit(tag("UETR", uuid.NewString())))))
					case 2:
						position := pay(t, b.payer, transfer(uint64(step+1), "0:1", "1:1", 1))[0].Position
						paid, plain[position] = append(paid, position), time.Now()
					case 3:
						time.Sleep(time.Duration(random.IntN(6000)) * time.Millisecond)
					case 4, 5:
						if len(open) == 0 {
							continue
						}
						i := random.IntN(len(open))
						answer := message("pacs.002.001.10", "FIToFIPmtStsRpt", tag("TxInfAndSts", tag("TxSts", "ACSP")+tag("ClrSysRef", open[i])))
						if random.IntN(2) == 0 {
							resolve(t, b.payee, answerTo(open[i], open[i], api.Accept))
						}
						if b.send(t, b.payee, answer).statuses() == "ACSC" {
							paid = append(paid, open[i])
						}
						open = slices.Delete(open, i, i+1)
					}
					followers[1].Caller = []*api.Caller{reader, reader, b.payee}[random.IntN(3)]
					for _, f := range followers {
						began := time.Now()
						f.drain(t, "100ms")
						for position, at := range plain {
							if began.Sub(at) > 8*time.Second && !slices.Contains(f.given, position) {
								t.Fatalf("position %d still waits behind %s", position, f.from)
							}
						}
					}
				}
				time.Sleep(25 * time.Second)
				slices.Sort(paid)
				for _, f := range followers {
					f.drain(t, "1s")
					given := slices.Sorted(slices.Values(f.given))
					if f == followers[1] { // the main gateway also gives holds that lapse
						given = slices.DeleteFunc(given, func(position uint64) bool { return !slices.Contains(paid, position) })
					}
					want(t, "what "+f.query+" has given", fmt.Sprint(given), fmt.Sprint(paid))
					want(t, "whether "+f.from+" is a position again", strings.Contains(f.from, "-"), false)
				}
			})
		})
	}
}

func TestAnUndecidedHoldKeepsItsPlaceForAWhile(t *testing.T) {
	simulate(t, "--currency=TND:3 --time-limit=20s", func(t *testing.T, n simulated) {
		b, stale, reader := twoDirectories(t, n)
		hold := func() uint64 { return b.begin(t, b.payer, pacs008(routedCredit(tag("UETR", uuid.NewString())))) }
		followers := []*follower{{Caller: reader, query: "cursor", from: "0"}, {Caller: reader, query: "after", from: "0"}}
		drain := func(wait string, given ...uint64) {
			t.Helper()
			for _, f := range followers {
				f.drain(t, wait)
				want(t, "what "+f.query+" has given", fmt.Sprint(f.given), fmt.Sprint(given))
			}
		}
		first, behind := hold(), pay(t, b.payer, transfer(1, "0:1", "1:1", 1))[0].Position
		drain("1s")
		resolve(t, b.payee, answerTo(1, first, api.Accept))
		drain("1s", first, behind)
		late := hold()
		drain("7s", first, behind)
		resolve(t, b.payee, answerTo(2, late, api.Accept))
		drain("1s", first, behind, late)

		burst := make([]string, 900)
		for i := range burst {
			burst[i] = strings.Replace(routedCredit(tag("UETR", uuid.NewString())), ">1<", ">0.01<", 1)
		}
		b.exchange(t, b.payer, messages+"?wait=1s", []byte(pacs008(burst...)))
		began, sound := time.Now(), pay(t, b.payer, transfer(2, "0:1", "1:1", 1))[0].Position
		for _, c := range []*api.Caller{reader, stale} {
			d, err := c.ReceiveInTurn(t.Context(), followers[0].from, time.Minute)
			must(t, err)
			want(t, "the message behind many that are misdirected", fmt.Sprint(d.Position, time.Since(began) < 3*time.Second), fmt.Sprint(sound, true))
		}
		want(t, "those that are refused", strings.Count(b.send(t, b.payer, pacs008(burst...)).statuses(), "RJCT AC01"), len(burst))
	})
}

func TestAHoldThatWasAnsweredKeepsItsCustomerOnceItsAccountIsNoLongerDeclared(t *testing.T) {
	t.Parallel()
	b := startBanks(t, "--accounts=400", "--directory", fileWith(t, "bic,account\nHARBNL2A,0:90\nQUAYIE2D,1:90\n"))
	uetr := uuid.NewString()
	position := b.begin(t, b.payer, pacs008(routedCredit(tag("UETR", uetr))))
	posed := b.begin(t, b.payer, pacs008(routedCredit(tag("TxId", "posed"))))
	resolve(t, b.payee, api.Resolution{Key: answerKey(ledger.Accept, posed, 0), Hold: posed, Action: api.Accept})
	b.enact(t, 0, "--suspend=1")
	want(t, "an acceptance that fails", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "PDNG")
	b.enact(t, 0, "--reinstate=1")
	logEnd(t, b.payee)
	want(t, "the acceptance", b.send(t, b.payee, pacs002(uetr, "ACSP", "")).statuses(), "ACSC")
	recalled := b.send(t, b.payer, sample(t, "camt.056", routedUETR, uetr, "</TxInf>", tag("OrgnlTxRef", ibanIn("CdtrAcct", payeesIBAN))+"</TxInf>")).position()
	b.Run("rotate-key", "--wait=2m", "--processor=1").Must(t)
	g := b.Gateways[1]
	g.Command = slices.DeleteFunc(slices.Clone(g.Command), func(word string) bool { return strings.HasPrefix(word, "--settlement-account") })
	moved := callerOf(b.another(t, &g, "--standby", "--directory", fileWith(t, "bic,account\nQUAYIE2D,1:91\n")))
	awaitPath(t, moved, "/readyz")
	want(t, "one that a caller has accepted under a gateway's plain key", b.receive(t, moved, posed-1, "posed").all("IBAN"), payersIBAN)
	statement, _ := b.exchange(t, moved, fmt.Sprint("/v1/iso20022/statements/1:90?min_position=", recalled), nil)
	for _, told := range []document{b.receive(t, moved, position-1, uetr), b.receive(t, moved, recalled-1, "CXL-1"), statement} {
		want(t, string(told), strings.Contains(told.all("IBAN"), payeesIBAN), true)
	}
}

func TestAFetchByPositionGivesAHoldThatIsAcceptedLate(t *testing.T) {
	simulate(t, "--currency=TND:3 --time-limit=20s", func(t *testing.T, n simulated) {
		b, _, reader := twoDirectories(t, n)
		f := &follower{Caller: reader, query: "after", from: "0"}
		hold := b.begin(t, b.payer, pacs008(routedCredit(tag("UETR", uuid.NewString()))))
		behind := pay(t, b.payer, transfer(1, "0:1", "1:1", 1))[0].Position
		f.drain(t, "7s")
		want(t, "the acceptance", resolve(t, b.payee, answerTo(1, hold, api.Accept))[0].Posted(), true)
		f.drain(t, "1s")
		want(t, "whether the later payment is given", slices.Contains(f.given, behind), true)
		expected.Require(t, slices.Contains(f.given, hold), "it has given %v, and not %d", f.given, hold)
	})
}

func TestAHoldThatWasAcceptedInJSONKeepsItsCustomerOnceItsAccountIsNoLongerDeclared(t *testing.T) {
	t.Parallel()
	b, uetr := startBanks(t, "--accounts=400", "--directory", fileWith(t, "bic,account\nHARBNL2A,0:90\nQUAYIE2D,1:90\n")), uuid.NewString()
	hold := b.begin(t, b.payer, pacs008(routedCredit(tag("UETR", uetr))))
	want(t, "the acceptance", resolve(t, b.payee, answerTo(1, hold, api.Accept))[0].Posted(), true)
	before := b.receive(t, b.payee, hold-1, uetr).all("IBAN")
	want(t, "whether the customer is named at first", strings.Contains(before, payeesIBAN), true)
	g := b.Gateways[1]
	g.Command = slices.DeleteFunc(slices.Clone(g.Command), func(word string) bool { return strings.HasPrefix(word, "--settlement-account") })
	moved := callerOf(b.another(t, &g, "--standby", "--directory", fileWith(t, "bic,account\nQUAYIE2D,1:91\n")))
	awaitPath(t, moved, "/readyz")
	after := b.receive(t, moved, hold-1, uetr).all("IBAN")
	expected.Require(t, after == before, "it named %s, and now names %s", before, after)
}

func TestAHoldThatIsAcceptedBeforeMidnightIsDeliveredWithThatDay(t *testing.T) {
	simulate(t, "--currency=TND:3 --time-limit=20s", func(t *testing.T, n simulated) {
		midnight := time.Now().Truncate(24 * time.Hour).Add(48 * time.Hour)
		for _, v := range n.Validators {
			v.Stop()
		}
		time.Sleep(time.Until(midnight) - time.Minute)
		for _, v := range n.Validators {
			v.Start()
		}
		b, uetr := &banks{payer: n.plain(t, 0), payee: n.plain(t, 1)}, uuid.NewString()
		time.Sleep(time.Until(midnight) - 14*time.Second)
		hold := b.begin(t, b.payer, pacs008(credit(1, tag("UETR", uetr), "1", "")))
		told := b.receive(t, b.payee, hold-1, uetr).all("IntrBkSttlmDt")
		reply := b.send(t, b.payee, pacs002(uetr, "ACSP", ""))
		settled := midnight.UTC().Add(-time.Second).Format(time.DateOnly)
		if reply.statuses() != "ACSC" || !time.Now().Before(midnight) {
			t.Fatalf("at %v the acceptance gets %s", time.Now(), reply.statuses())
		}
		expected.Require(t, told == settled, "it settled on %s, and was delivered with %s", settled, told)
	})
}

func TestARecallNeverComesBeforeItsPayment(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, "--currency=TND:3 --time-limit=20s", func(t *testing.T, n simulated) {
				b, _, reader := twoDirectories(t, n)
				random, cursor := rand.New(rand.NewPCG(seed, 1)), "0"
				var given []uint64
				drain := func(wait string) {
					for status := http.StatusOK; status == http.StatusOK; {
						answer, text := send(t, reader, "GET", fmt.Sprint(messages, "?wait=", wait, "&cursor=", cursor), nil)
						if status, cursor = answer.StatusCode, answer.Header.Get("Tidewater-Cursor"); status == http.StatusOK {
							given = append(given, document(tag("ClrSysRef", answer.Header.Get("Tidewater-Position"))).position())
						} else if status != http.StatusNoContent {
							t.Fatal(text)
						}
					}
				}
				var open, all []uint64
				uetrs, recalls := map[uint64]string{}, map[uint64]uint64{}
				for step := range 60 {
					switch i := random.IntN(max(len(open), 1)); {
					case len(open) == 0 || random.IntN(5) == 0:
						uetr := uuid.NewString()
						hold := b.begin(t, b.payer, pacs008(routedCredit(tag("UETR", uetr))))
						open, uetrs[hold] = append(open, hold), uetr
					case random.IntN(3) == 0:
						if resolve(t, b.payee, answerTo(open[i], open[i], api.Accept))[0].Posted() {
							all = append(all, open[i])
						}
						open = slices.Delete(open, i, i+1)
					default:
						if reply := b.send(t, b.payer, sample(t, "camt.056", routedUETR, uetrs[open[i]], "CXL-1", fmt.Sprint("CXL-", step))); reply.statuses() == "ACTC" {
							all, recalls[reply.position()] = append(all, reply.position()), open[i]
						}
					}
					time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
					drain("100ms")
				}
				time.Sleep(25 * time.Second)
				drain("1s")
				want(t, "what is given", fmt.Sprint(slices.Sorted(slices.Values(given))), fmt.Sprint(slices.Sorted(slices.Values(all))))
				for recall, hold := range recalls {
					if slices.Index(given, recall) < slices.Index(given, hold) {
						t.Errorf("the recall at %d came before its payment at %d", recall, hold)
					}
				}
				want(t, "whether "+cursor+" is a position again", strings.Contains(cursor, "-"), false)
			})
		})
	}
}

// A payer's own program makes holds of an hour among those of the time limit, and recalls both kinds.
func TestARecallWaitsForALongHoldAndKeepsNoOtherWaiting(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulate(t, "--currency=TND:3 --time-limit=20s", func(t *testing.T, n simulated) {
				b, _, reader := twoDirectories(t, n)
				random, payer, scheme := rand.New(rand.NewPCG(seed, 1201)), n.Client(0, client.Options{}), iso20022.SchemeOf(n.Genesis)
				keyring := memos.Keyring{Network: n.Genesis.Hash(), Own: payer.OwnMemoKeys, Known: payer.MemoKeysAt}
				scheme.Directory = iso20022.Directory{"HARBNL2A": testnet.Account("0:90"), "QUAYIE2D": testnet.Account("1:90")}
				must(t, payer.AwaitPresentMemoKeys(t.Context()))
				commit := func(e ledger.Entry, text []byte) uint64 {
					e.Key, e.From, e.To = client.NewKey(), testnet.Account("0:90"), testnet.Account("1:90")
					keyring.Encrypt(&e, 1, text, nil)
					results, err := payer.Commit(t.Context(), e)
					must(t, err)
					want(t, "whether it has taken effect", results[0].Outcome.Succeeded(), true)
					return results[0].Position
				}
				cursor, recalls := "0", map[uint64]uint64{}
				var given, long, brief []uint64
				drain := func(wait string) {
					for status := http.StatusOK; status == http.StatusOK; {
						answer, text := send(t, reader, "GET", fmt.Sprint(messages, "?wait=", wait, "&cursor=", cursor), nil)
						if status, cursor = answer.StatusCode, answer.Header.Get("Tidewater-Cursor"); status == http.StatusOK {
							given = append(given, document(tag("ClrSysRef", answer.Header.Get("Tidewater-Position"))).position())
						} else if status != http.StatusNoContent {
							t.Fatal(text)
						}
					}
				}
				for step := range 16 {
					if step < 2 || random.IntN(3) == 0 {
						m, _ := scheme.Read([]byte(pacs008(routedCredit(tag("UETR", uuid.NewString())))), time.Now())
						holds, lasts := &brief, 30*time.Second
						if step%2 == 0 {
							holds, lasts = &long, time.Hour
						}
						*holds = append(*holds, commit(ledger.Entry{Amount: 1, HoldUntil: time.Now().Add(lasts).UnixNano()}, m.Transactions[0].Details.Encode()))
					} else {
						all := slices.Concat(long, brief)
						hold := all[random.IntN(len(all))]
						recalls[commit(ledger.Entry{Reference: fmt.Sprint("recall of ", hold)}, []byte("x"))] = hold
					}
					time.Sleep(time.Duration(random.IntN(2500)) * time.Millisecond)
					drain("100ms")
				}
				drain("35s")
				early := len(given)
				for recall, hold := range recalls {
					want(t, fmt.Sprint("whether the recall of ", hold, " is given while ", long, " are open"), slices.Contains(given, recall), !slices.Contains(long, hold))
				}
				for _, hold := range long {
					resolve(t, b.payee, answerTo(hold, hold, api.Accept))
					drain("1s")
				}
				for recall, hold := range recalls {
					if slices.Contains(long, hold) && slices.Index(given, recall) <= slices.Index(given, hold) {
						t.Errorf("%v lacks the recall at %d after its payment at %d", given, recall, hold)
					}
				}
				if len(given) != len(recalls)+len(long) || early == 0 || len(given) == early+len(long) || strings.Contains(cursor, "-") {
					t.Errorf("of %d recalls and %d payments it has given %v, and come to %s", len(recalls), len(long), given, cursor)
				}
			})
		})
	}
}
