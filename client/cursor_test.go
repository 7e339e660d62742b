package client

import (
	"encoding/json"
	"math/rand"
	"reflect"
	"strings"
	"testing"
	"testing/quick"

	"github.com/tidewater-ledger/tidewater/ledger"
)

func draw(v reflect.Value, random *rand.Rand) {
	if v.Kind() == reflect.Struct {
		for i := range v.NumField() {
			draw(v.Field(i), random)
		}
	} else if v.CanSet() {
		drawn, _ := quick.Value(v.Type(), random)
		v.Set(drawn)
	}
}

// Every exported field is drawn, so one that is added later is covered too. PostgreSQL's jsonb holds no zero byte.
func TestACursorSurvivesJSON(t *testing.T) {
	for seed := range int64(200) {
		random := rand.New(rand.NewSource(seed))
		var at Cursor
		draw(reflect.ValueOf(&at).Elem(), random)
		bits := make([]byte, random.Intn(ledger.MaxProcessors/8))
		random.Read(bits)
		at.Tip.Standing.Suspended = ledger.ProcessorSet(strings.TrimRight(string(bits), "\x00"))
		var back Cursor
		text, err := json.Marshal(at)
		if err != nil || json.Unmarshal(text, &back) != nil || back != at || strings.Contains(string(text), `\u0000`) {
			t.Fatalf("seed %d: %+v comes back as %+v: %v", seed, at, back, err)
		}
	}
}

func TestACursorWhoseSuspensionsAreAStringIsRead(t *testing.T) {
	var at Cursor
	if err := json.Unmarshal([]byte(`{"Tip": {"Standing": {"Suspended": "\u0004"}}}`), &at); err != nil || !at.Tip.Standing.Suspended.Has(1) {
		t.Errorf("it is %+v: %v", at.Tip.Standing, err)
	}
}
