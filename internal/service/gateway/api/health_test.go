package api

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
)

func TestOnlyAGatewayThatIsLearningStatesNoPosition(t *testing.T) {
	for _, state := range []string{"learning", "standby"} {
		if text, err := json.Marshal(Health{State: state}); err != nil || strings.Contains(string(text), `"position"`) == (state == "learning") {
			t.Errorf("got %s and %v", text, err)
		}
	}
}
