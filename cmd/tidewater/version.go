package main

import (
	"runtime"

	"github.com/tidewater-ledger/tidewater/internal/runtime/release"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func init() { register("version", "Print the version.", &versionCommand{}) }

type versionCommand struct{}

func (*versionCommand) Run(out *output) error {
	version, platform := release.Version(), runtime.GOOS+"/"+runtime.GOARCH
	return out.print(
		map[string]any{"version": version, "format": ledger.LatestProtocol, "go": runtime.Version(), "platform": platform},
		"tidewater %s (log format %d, %s, %s)", version, ledger.LatestProtocol, runtime.Version(), platform)
}
