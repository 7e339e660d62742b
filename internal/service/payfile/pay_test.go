package payfile_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func payThrough(t *testing.T, file *payfile.File, gateway http.HandlerFunc) error {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.CatchUpPath {
			fmt.Fprint(w, "{}")
		} else {
			gateway(w, r)
		}
	}))
	defer server.Close()
	return file.Pay(t.Context(), &api.Caller{URL: server.URL, Token: "token"}, time.Minute)
}

func TestAPayeesReasonNeverPassesForAnOutcome(t *testing.T) {
	file, err := initiation(t)
	must(t, err)
	must(t, payThrough(t, file, func(w http.ResponseWriter, _ *http.Request) {
		const refusal = "<TxInfAndSts><TxSts>RJCT</TxSts><StsRsnInf><Rsn><Prtry>%s</Prtry></Rsn></StsRsnInf><ClrSysRef>5</ClrSysRef></TxInfAndSts>"
		fmt.Fprintf(w, "<Document>"+refusal+refusal+"</Document>", "posted", "pending")
	}))
	if s := file.Summary(); s.Posted != 0 || s.Others["pending"] != 0 || !strings.Contains(string(file.Results()), ",rejected,5,Prtry_posted,") {
		t.Errorf("two refusals give %+v, and\n%s", s, file.Results())
	}
}

func TestAKeyThatAHorizonRefusesIsInTheFirstRequest(t *testing.T) {
	const past, future = "01000000-0000-7000-8000-000000000001", "07000000-0000-7000-8000-000000000001"
	for _, keys := range [][]string{{past, "77"}, {past, "77", future}} {
		text, refused := "key,from,to,amount\n"+strings.Join(keys, ",0:1,1:1,5\n")+",0:1,1:1,5\n", keys[len(keys)-1]
		file, err := payfile.ReadCSV([]byte(text), payfile.Layout{}, 1)
		must(t, err)
		err = payThrough(t, file, func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); !strings.Contains(string(body), refused) {
				t.Errorf("%s is sent before the key %s is refused", body, refused)
			}
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusBadRequest)
			_ = json.NewEncoder(w).Encode(api.Problemf(api.UndatedKey, "not with a horizon"))
		})
		if err == nil || !strings.Contains(err.Error(), "not with a horizon") {
			t.Errorf("the refusal gives %v", err)
		}
	}
}

// An earlier run may have paid a row by another directory.
func TestResultsNameNoAccountThatIsOnlyTheDirectorys(t *testing.T) {
	text, err := os.ReadFile("../../../docs/pain.001.xml")
	must(t, err)
	const bank, own = "<FinInstnId><BICFI>%s</BICFI></FinInstnId>", "<IBAN>IE29AIBK93115212345678</IBAN>"
	routed := strings.NewReplacer("<Othr><Id>0:85</Id></Othr>", own, "<FinInstnId/>", fmt.Sprintf(bank, "HARBNL2A"),
		"<CdtrAcct><Id><Othr><Id>1:86</Id></Othr>", "<CdtrAgt>"+fmt.Sprintf(bank, "QUAYIE2D")+"</CdtrAgt><CdtrAcct><Id>"+own).Replace(string(text))
	file, err := payfile.ReadInitiation([]byte(routed), &api.Directory{Currency: "EUR", Digits: 2, Banks: []api.Bank{
		{BIC: "HARBNL2A", Account: ledger.Account{Index: 90}}, {BIC: "QUAYIE2D", Account: ledger.Account{Processor: 1, Index: 90}},
	}}, 0)
	must(t, err)
	if results := string(file.Results()); !strings.Contains(results, "\n1,,,1:85,1250,") || !strings.Contains(results, "\n2,,,,3000,") {
		t.Errorf("the results are\n%s", results)
	}
}

func TestForgottenRowsDoNotReplaceEarlierResults(t *testing.T) {
	file, err := payfile.ReadCSV([]byte(clean), payfile.Layout{}, 0)
	must(t, err)
	name := filepath.Join(t.TempDir(), "results.csv")
	for _, c := range [][2]api.Status{{api.Pending, api.Pending}, {api.Committed, api.Committed}, {api.Forgotten, api.Committed}} {
		file.Rows[0].Status = c[0]
		saved, err := file.Save(name)
		must(t, err)
		for i, name := range []string{saved, name} {
			if text, _ := os.ReadFile(name); !strings.Contains(string(text), string(c[i])) {
				t.Errorf("after a run with %s, %s has\n%s", c[0], name, text)
			}
		}
	}
}
