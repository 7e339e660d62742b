package payfile_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// payrollTo has a row to each of some banks, and is due at a time.
func payrollTo(banks []string, due time.Time) []byte {
	text := fmt.Appendf(nil, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn><GrpHdr><MsgId>M</MsgId>
		<CreDtTm>1999-03-02T08:00:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs><InitgPty><Nm>Ada</Nm></InitgPty></GrpHdr><PmtInf><PmtInfId>1</PmtInfId><PmtMtd>TRF</PmtMtd>
		<ReqdExctnDt><DtTm>%s</DtTm></ReqdExctnDt><Dbtr><Nm>Ada</Nm></Dbtr><DbtrAcct><Id><Othr><Id>0:85</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>`,
		len(banks), due.UTC().Format(time.RFC3339))
	for i, bank := range banks {
		text = fmt.Appendf(text, `<CdtTrfTxInf><PmtId><EndToEndId>Salary %d</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">1</InstdAmt></Amt><CdtrAgt><FinInstnId>
			<BICFI>%s</BICFI></FinInstnId></CdtrAgt><CdtrAcct><Id><IBAN>IE29AIBK93115212345678</IBAN></Id></CdtrAcct></CdtTrfTxInf>`, i, bank)
	}
	return append(text, "</PmtInf></CstmrCdtTrfInitn></Document>"...)
}

var quayAlone = &api.Directory{Currency: "EUR", Digits: 2, Banks: []api.Bank{{BIC: "QUAYIE2D", Account: ledger.Account{Processor: 1, Index: 90}}}}

func TestAFileIsFinishedAfterABankHasLeftOnlyIfItsRowsAreLogged(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			random, w := rand.New(rand.NewPCG(seed, 0)), &world{positions: map[string]uint64{}, holds: map[string]hold{}}
			banks := make([]string, 1+random.IntN(60))
			paid, stranded := random.IntN(len(banks)+1), false
			for i := range banks {
				if banks[i] = "QUAYIE2D"; random.IntN(3) == 0 && (i < paid || seed%4 == 0) {
					banks[i], stranded = "GONEIE2D", i >= paid
				}
				if name := fmt.Sprint("Salary ", i); i < paid {
					w.holds[name] = hold{}
					w.log(name)
				}
			}
			w.fault = func(r *http.Request) error {
				if r.Method != http.MethodPost {
					return nil
				}
				body, _ := io.ReadAll(r.Body)
				if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Count(body, []byte("Salary")) > 20 {
					return api.Problemf(api.TooLarge, "too many")
				}
				return nil
			}
			caller := &api.Caller{URL: "http://first", HTTP: &http.Client{Transport: w}}
			file, err := payfile.ResumeInitiation(t.Context(), caller, time.Minute, payrollTo(banks, time.Now()), quayAlone, 0)
			if stranded != (err != nil) || len(w.positions) != paid {
				t.Fatalf("with seed %d, the check has paid %d rows, and gives %v", seed, len(w.positions)-paid, err)
			} else if !stranded {
				w.payAll(t, file, paid, time.Minute)
			}
		})
	}
}

func TestAFileThatIsDueWithinAMinuteIsPaidThen(t *testing.T) {
	for _, left := range []time.Duration{time.Second, 31 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			due := time.Now().Add(left)
			file, err := payfile.ReadInitiation(payrollTo(strings.Fields("QUAYIE2D QUAYIE2D"), due), quayAlone, 0)
			must(t, err)
			w := &world{fault: func(r *http.Request) error {
				if time.Now().Before(due) && r.URL.Path != api.CatchUpPath { // until then all stays pending
					r.URL.RawQuery += "&only_logged=true"
				}
				return nil
			}}
			w.payAll(t, file, 0, left+2*time.Second)
		})
	}
}
