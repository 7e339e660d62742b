package main

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

func TestNoCommandWritesOverAKey(t *testing.T) {
	t.Chdir(t.TempDir())
	const pem = "-----BEGIN EC PRIVATE KEY-----\n"
	if err := errors.Join(config.NewKey(config.Operator).Write("operator.key"), os.Symlink("operator.key", "link"),
		os.Link("operator.key", "draft.new"), os.WriteFile("tls.key", []byte(pem), 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{"operator.key", "link", "tls.key"} {
		for _, command := range []string{
			"amend approve proposal.json --out", "amend propose --status http://127.0.0.1:0 --out", "audit --entries", "audit --result",
			"pay payroll.csv --results", "bench --receipts", "bench --report", "keygen auditor new --descriptor",
			"gateway --genesis g --processor 0 --key-file operator.key --token-file t --data-dir d --access-log",
		} {
			err := run(t.Context(), &output{stdout: io.Discard}, append(strings.Fields(command), key))
			if err == nil || !strings.Contains(err.Error(), durable.ErrKey.Error()) {
				t.Errorf("%s %s gives %v", command, key, err)
			}
		}
	}
	for _, path := range []string{"operator.key", "draft"} { // as a configuration might name them
		if err := durable.WriteFile(path, nil, 0o600); !errors.Is(err, durable.ErrKey) {
			t.Errorf("writing %s gives %v", path, err)
		}
	}
}

func TestNoCommandWritesOverAGenesis(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := config.WriteGenesis("genesis.json", testnet.New(testnet.Shape{BLS: true}).Genesis); err != nil {
		t.Fatal(err)
	}
	for _, command := range []string{
		"amend approve proposal.json --out", "amend propose --status http://127.0.0.1:0 --out", "amend order proposal.json approval.json --out",
		"pay genesis.json --results", "bench --dir none --report", "bench --dir none --receipts",
		"audit --history", "audit --entries", "audit --changes", "audit --balances", "audit --flows", "audit --raw", "audit --result",
	} {
		err := run(t.Context(), &output{stdout: io.Discard}, append(strings.Fields(command), "genesis.json"))
		if err == nil || !strings.Contains(err.Error(), "is a network's genesis") {
			t.Errorf("%s gives %v", command, err)
		}
	}
}
