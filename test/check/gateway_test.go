package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

func TestAGatewayTakesNoPortOfAValidatorThatIsDown(t *testing.T) {
	n := new(network)
	var validators []string
	for id := range 20 {
		validators = append(validators, fmt.Sprintf(`{"address": "127.0.0.1:%d"}`, nextPort+2*id+1))
		n.admin = append(n.admin, fmt.Sprintf("127.0.0.1:%d", nextPort+2*id+2))
	}
	if err := json.Unmarshal([]byte(`{"validators": [`+strings.Join(validators, ",")+`]}`), &n.genesis); err != nil {
		t.Fatal(err)
	}
	last := nextPort + 2*len(validators)
	if address, err := n.freeAddress(); err != nil || nextPort <= last {
		t.Errorf("it got %s and %v, and the validators have the ports up to %d", address, err, last)
	}
}
