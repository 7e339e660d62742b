package payfile_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/payfile"
)

// A gateway with a horizon refuses the one undated key. It, or its proxy, also refuses a request of more than some rows.
func TestAFileWithAKeyThatIsRefusedPaysNothingAtAnySizeOfRequest(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			rows, text := 1+random.IntN(1000), []byte("key,from,to,amount\n")
			undated, most := random.IntN(rows), 1+random.IntN(300)
			for i := range rows {
				key := fmt.Sprintf("00100000-0000-7000-8000-%012d", i)
				if i == undated {
					key = "77"
				}
				text = fmt.Appendf(text, "%s,0:1,1:2,3\n", key)
			}
			file, err := payfile.ReadCSV(text, payfile.Layout{}, random.IntN(2)*(1+random.IntN(500)))
			must(t, err)
			w := &world{fault: func(r *http.Request) error {
				if r.URL.Path != "/v1/transfers" {
					return nil
				}
				body, _ := io.ReadAll(r.Body)
				if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Count(body, []byte(`"key"`)) > most {
					return api.Problemf(api.TooLarge, "too many")
				} else if bytes.Contains(body, []byte(`"77"`)) {
					return api.Problemf(api.UndatedKey, "not with a horizon")
				}
				return nil
			}}
			if _, err := w.pay(t, file); err == nil || len(w.positions) > 0 {
				t.Errorf("with seed %d, %d rows are paid: %v", seed, len(w.positions), err)
			}
		})
	}
}
