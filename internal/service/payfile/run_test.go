package payfile_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// world is a log, a payee and gateways, in simulated time.
type world struct {
	processor ledger.ProcessorID
	// fault sees each request first. It may take time, and return a problem or an error of the connection.
	fault func(r *http.Request) error
	// serial is how long the payee takes over each hold in turn, and delay how long over any.
	serial, delay time.Duration
	quick         int // so many holds at first take no time
	// away has the rows whose bank never answers.
	away map[string]bool
	// unlogged has the gateways that have forgotten the key 0, and those at which all stays pending.
	unlogged map[string]api.Status
	// The ledger itself rejects so many holds at first, for the reason.
	rejects int
	reason  string

	mu        sync.Mutex
	positions map[string]uint64
	holds     map[string]hold
	payeeFree time.Time
}

type hold struct {
	end              time.Time
	lapses, rejected bool
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	out := httptest.NewRecorder()
	var err error
	if w.fault != nil {
		err = w.fault(r)
	}
	if problem, refused := errors.AsType[*api.Problem](err); refused {
		out.WriteHeader(problem.Status)
		err = json.NewEncoder(out).Encode(problem)
	} else if err == nil {
		err = w.serve(out.Body, r)
	}
	if err != nil {
		return nil, err
	}
	return out.Result(), nil
}

func (w *world) log(key string) uint64 {
	w.positions[key] = cmp.Or(w.positions[key], uint64(len(w.positions)+1))
	return w.positions[key]
}

func (w *world) serve(out *bytes.Buffer, r *http.Request) error {
	if r.URL.Path == "/v1/iso20022/messages" {
		return w.serveHolds(out, r)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.URL.Path != "/v1/transfers" {
		fmt.Fprintf(out, `{"processor": %d, "position": %d, "current": true}`, w.processor, len(w.positions))
		return nil
	}
	var request struct{ Transfers []struct{ Key string } }
	err := json.NewDecoder(r.Body).Decode(&request)
	var results []string
	for _, t := range request.Transfers {
		if status := w.unlogged[r.URL.Host]; status == api.Pending || status != "" && t.Key == "0" {
			results = append(results, fmt.Sprintf(`{"key": %q, "status": %q}`, t.Key, status))
			continue
		}
		results = append(results, fmt.Sprintf(`{"key": %q, "status": "committed", "outcome": "posted", "position": %d}`, t.Key, w.log(t.Key)))
	}
	fmt.Fprintf(out, `{"results": [%s]}`, strings.Join(results, ","))
	return err
}

var salary = regexp.MustCompile(`Salary \d+`)

func (w *world) serveHolds(out *bytes.Buffer, r *http.Request) error {
	body, err := io.ReadAll(r.Body)
	wait, _ := time.ParseDuration(r.URL.Query().Get("wait"))
	names, longest := salary.FindAllString(string(body), -1), 10*time.Millisecond
	w.mu.Lock()
	for _, name := range names {
		_, known := w.holds[name]
		switch {
		case known || r.URL.Query().Has("only_logged"):
		case len(w.holds) < w.rejects:
			w.holds[name] = hold{rejected: true}
		case w.away[name]:
			w.log(name)
			w.holds[name] = hold{end: time.Now().Add(ledger.DefaultTimeLimit), lapses: true}
		case len(w.holds) < w.quick:
			w.holds[name] = hold{end: time.Now()}
		default:
			w.log(name)
			w.payeeFree = time.Now().Add(max(0, time.Until(w.payeeFree)) + w.serial)
			takes := time.Until(w.payeeFree) + w.delay
			w.holds[name] = hold{time.Now().Add(min(takes, ledger.DefaultTimeLimit)), takes > ledger.DefaultTimeLimit, false}
		}
		longest = max(longest, time.Until(w.holds[name].end))
	}
	w.mu.Unlock()
	err = errors.Join(err, sleep(r.Context(), min(wait, longest)))
	w.mu.Lock()
	defer w.mu.Unlock()
	out.WriteString("<Document>")
	for _, name := range names {
		status := "<TxSts>ACSC</TxSts>"
		if h, known := w.holds[name]; !known {
			out.WriteString("<TxInfAndSts><TxSts>PDNG</TxSts></TxInfAndSts>")
			continue
		} else if h.rejected {
			status = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>" + w.reason + "</Cd></Rsn></StsRsnInf>"
		} else if time.Now().Before(h.end) {
			status = "<TxSts>PDNG</TxSts>"
		} else if h.lapses {
			status = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AB05</Cd></Rsn></StsRsnInf>"
		}
		fmt.Fprintf(out, "<TxInfAndSts>%s<ClrSysRef>%d</ClrSysRef></TxInfAndSts>", status, w.log(name))
	}
	out.WriteString("</Document>")
	return err
}

func (w *world) pay(t *testing.T, file *payfile.File) (payfile.Summary, error) {
	if w.positions == nil {
		w.positions, w.holds = map[string]uint64{}, map[string]hold{}
	}
	const wait = 30 * time.Second
	caller := &api.Caller{URL: "http://first", Standbys: []string{"http://standby"}, HTTP: &http.Client{Transport: w, Timeout: payfile.Timeout(wait)}}
	err := file.Pay(t.Context(), caller, wait)
	return file.Summary(), err
}

func (w *world) payAll(t *testing.T, file *payfile.File, before int, within time.Duration) {
	t.Helper()
	began := time.Now()
	if s, err := w.pay(t, file); err != nil || s.Posted != s.Rows || s.PostedBefore != before || s.BeforeUnknown || time.Since(began) > within {
		t.Errorf("after %v the summary is %+v, with %v", time.Since(began), s, err)
	}
}

func table(t *testing.T, rows int) *payfile.File {
	text := []byte("key,from,to,amount\n")
	for i := range rows {
		text = fmt.Appendf(text, "%d,0:1,1:2,3\n", i)
	}
	file, err := payfile.ReadCSV(text, payfile.Layout{}, 0)
	must(t, err)
	return file
}

func routedPayroll(t *testing.T, rows int) *payfile.File { return routedPayrollNamed(t, rows, "M") }

func routedPayrollNamed(t *testing.T, rows int, id string) *payfile.File {
	text := fmt.Appendf(nil, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn><GrpHdr><MsgId>%s</MsgId>
		<CreDtTm>1999-03-02T08:00:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs><InitgPty><Nm>Ada</Nm></InitgPty></GrpHdr><PmtInf><PmtInfId>1</PmtInfId><PmtMtd>TRF</PmtMtd>
		<ReqdExctnDt><Dt>1999-03-02</Dt></ReqdExctnDt><Dbtr><Nm>Ada</Nm></Dbtr><DbtrAcct><Id><Othr><Id>0:85</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>`, id, rows)
	for i := range rows {
		text = fmt.Appendf(text, `<CdtTrfTxInf><PmtId><EndToEndId>Salary %d</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">1</InstdAmt></Amt><CdtrAgt><FinInstnId>
			<BICFI>QUAYIE2D</BICFI></FinInstnId></CdtrAgt><CdtrAcct><Id><IBAN>IE29AIBK93115212345678</IBAN></Id></CdtrAcct></CdtTrfTxInf>`, i)
	}
	file, err := payfile.ReadInitiation(append(text, "</PmtInf></CstmrCdtTrfInitn></Document>"...),
		&api.Directory{Currency: "EUR", Digits: 2, Banks: []api.Bank{{BIC: "QUAYIE2D", Account: ledger.Account{Processor: 1, Index: 90}}}}, 0)
	must(t, err)
	return file
}

func TestRowsOfAnEarlierRunAreNeverCountedAsNew(t *testing.T) {
	refusing := func(codes map[string]api.Code) func(*http.Request) error {
		return func(r *http.Request) error {
			if code := codes[r.URL.Path]; code != "" {
				return api.Problemf(code, "no")
			}
			return nil
		}
	}
	synctest.Test(t, func(t *testing.T) {
		var w world
		w.payAll(t, table(t, 3), 0, time.Second)
		up := time.Now().Add(5 * time.Second)
		w.fault = func(*http.Request) error {
			if time.Now().Before(up) {
				return io.EOF
			}
			return nil
		}
		w.payAll(t, table(t, 4), 3, 6*time.Second)
		w.fault = refusing(map[string]api.Code{"/v1/status": api.MissingScope})
		w.payAll(t, table(t, 5), 4, time.Second)
		w.fault = refusing(map[string]api.Code{api.CatchUpPath: api.NoSuchCall})
		w.payAll(t, table(t, 6), 5, time.Second)
		w.fault = refusing(map[string]api.Code{api.CatchUpPath: api.NoSuchCall, "/v1/status": api.MissingScope})
		if s, err := w.pay(t, table(t, 6)); err != nil || !s.BeforeUnknown {
			t.Errorf("a gateway that cannot tell gives %+v, with %v", s, err)
		}
	})
}

func TestNothingIsSentToAnotherProcessorsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, file := world{processor: 1}, routedPayroll(t, 2)
		if _, err := w.pay(t, file); err == nil || file.Answered() != 0 {
			t.Errorf("%d rows have a result, with %v", file.Answered(), err)
		}
	})
}

func TestHoldsGoAtTheirPayeesPace(t *testing.T) {
	for _, each := range []time.Duration{300 * time.Millisecond, 7 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			w := world{serial: each}
			w.payAll(t, routedPayroll(t, 250), 0, 260*each)
			w.payAll(t, routedPayroll(t, 250), 250, 100*time.Millisecond)
			w.payAll(t, routedPayroll(t, 450), 250, 210*each) // old rows say nothing of the pace
		})
	}
}

func TestEachBankAtAProcessorHasItsOwnPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, file := world{serial: 300 * time.Millisecond, quick: 150}, routedPayroll(t, 350)
		for i := w.quick; i < len(file.Rows); i++ {
			file.Rows[i].To.Index++
		}
		w.payAll(t, file, 0, 70*time.Second)
	})
}

func TestABankThatIsAwayHoldsUpAFileOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, file := world{away: map[string]bool{}}, routedPayroll(t, 800)
		for i := 50; i < len(file.Rows); i += 100 {
			file.Rows[i].To.Processor, w.away[fmt.Sprint("Salary ", i)] = 2, true
		}
		began := time.Now()
		s, err := w.pay(t, file)
		took := time.Since(began)
		if err != nil || s.Posted != s.Rows-len(w.away) || took > time.Duration(len(w.away)+1)*ledger.DefaultTimeLimit { // beyond the known miss
			t.Errorf("after %v the summary is %+v, with %v", took, s, err)
		}
		expected.Require(t, took < 2*ledger.DefaultTimeLimit, "the file takes %v", took)
	})
}

func TestHoldsThatTheLedgerRejectsSayNothingOfThePayeesPace(t *testing.T) {
	for _, reason := range []string{"AC06", "AM04", "AC01", "AG01"} {
		synctest.Test(t, func(t *testing.T) {
			w := world{serial: 300 * time.Millisecond, rejects: 127, reason: reason}
			if s, err := w.pay(t, routedPayroll(t, 327)); err != nil || s.Posted != 200 {
				t.Errorf("%s: the summary is %+v, with %v", reason, s, err)
			}
		})
	}
}

func TestNewHoldsBetweenOldOnesGoAtTheirPayeesPace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := world{serial: 300 * time.Millisecond}
		w.payAll(t, routedPayroll(t, 101), 0, time.Minute)
		w.mu.Lock()
		for i := 1; i < 99; i++ { // as if they had been given new identifiers
			name := fmt.Sprint("Salary ", i)
			w.positions["former "+name] = w.positions[name]
			delete(w.positions, name)
			delete(w.holds, name)
		}
		w.mu.Unlock()
		w.payAll(t, routedPayroll(t, 101), 3, time.Minute)
	})
}

func TestAFrozenGatewayIsWaitedForOnlyOnce(t *testing.T) {
	for _, after := range []time.Duration{0, 15 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			frozen := time.Now().Add(after)
			w := world{delay: 7 * time.Second, fault: func(r *http.Request) error {
				if r.URL.Host == "first" && !time.Now().Before(frozen) {
					return sleep(r.Context(), time.Hour)
				}
				return nil
			}}
			w.payAll(t, routedPayroll(t, 300), 0, 2*time.Minute)
		})
	}
}

func TestRequestsFitANarrowLink(t *testing.T) {
	const piece, pieceTakes = 4096, 100 * time.Millisecond // 330 kbit/s
	synctest.Test(t, func(t *testing.T) {
		link := make(chan struct{}, 1)
		w := world{fault: func(r *http.Request) error {
			for sent, began := int64(0), time.Now(); sent < r.ContentLength && r.Context().Err() == nil; sent += piece {
				link <- struct{}{}
				time.Sleep(pieceTakes)
				if <-link; time.Since(began) > 30*time.Second {
					return api.Problemf(api.BodyTimeout, "send it again")
				}
			}
			return r.Context().Err()
		}}
		w.payAll(t, table(t, 70_000), 0, 2*time.Minute)
	})
}

func TestARequestThatIsTooLargeOrTooSlowIsSplit(t *testing.T) {
	for _, code := range []api.Code{api.TooLarge, api.BodyTimeout} {
		synctest.Test(t, func(t *testing.T) {
			w := world{fault: func(r *http.Request) error {
				if r.ContentLength > 5000 {
					return api.Problemf(code, "too much")
				}
				return nil
			}}
			w.payAll(t, table(t, 1000), 0, 10*time.Second)
		})
	}
}

func TestAForgottenRowWaitsForTheStandbyAndHoldsUpNoOther(t *testing.T) {
	for standby, want := range map[api.Status]api.Status{api.Pending: api.Pending, api.Forgotten: api.Forgotten, "": api.Committed} {
		synctest.Test(t, func(t *testing.T) {
			w, file := world{unlogged: map[string]api.Status{"first": api.Forgotten, "standby": standby}}, table(t, 2000)
			if s, err := w.pay(t, file); s.Posted < 1999 || file.Rows[0].Status != want {
				t.Errorf("beside %q, the row is %s, and the summary %+v, with %v", standby, file.Rows[0].Status, s, err)
			}
		})
	}
}

func TestAForgottenRowHoldsUpNoOtherAfterAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, file := world{unlogged: map[string]api.Status{"first": api.Forgotten, "standby": api.Forgotten}}, table(t, 2000)
		var killed atomic.Bool
		w.fault = func(r *http.Request) error {
			switch {
			case r.URL.Host != "first" || r.URL.Path != "/v1/transfers":
				return nil
			case killed.Swap(true):
				return &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
			}
			return io.ErrUnexpectedEOF
		}
		if s, err := w.pay(t, file); s.Posted != 1999 || file.Rows[0].Status != api.Pending {
			t.Errorf("the row that the first gateway took is %s, and the summary %+v, with %v", file.Rows[0].Status, s, err)
		}
	})
}
