package main

import (
	"encoding/json"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway"
)

func init() { register("openapi", "Print the OpenAPI document of the gateway.", &openAPICommand{}) }

type openAPICommand struct{}

func (*openAPICommand) Run(out *output) error {
	document, err := gateway.Document()
	if err != nil {
		return err
	}
	out.JSON = true
	return out.print(json.RawMessage(document), "")
}
