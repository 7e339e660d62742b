// Package devnet founds and runs networks for trials, tests and benchmarks: on one machine, or on a
// list of hosts. One folder holds everyone's keys, which no real network may allow.
package devnet

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Dir is the folder of a test network.
//
//	genesis.json   the root of trust
//	network.json   the Plan: where every process listens
//	dev.json       the Manifest: what runs now
//	keys/          everyone's keys and tokens
//	config/        a file for each validator
//	logs/          a file for each process
//	data/          a folder for each process, with no keys or configuration: emptying one is a lost disk
type Dir string

// DefaultDir is used when none is named.
const DefaultDir Dir = ".tidewater"

func (d Dir) path(folder, format string, args ...any) string {
	return filepath.Join(string(d), folder, fmt.Sprintf(format, args...))
}

// Genesis returns the path of genesis.
func (d Dir) Genesis() string { return d.path("", "genesis.json") }

func (d Dir) plan() string     { return d.path("", "network.json") }
func (d Dir) manifest() string { return d.path("", "dev.json") }

// ValidatorKey returns the path of a validator's keys.
func (d Dir) ValidatorKey(id ledger.ValidatorID) string {
	return d.path("keys", "validator-%d.key", id)
}

// ProcessorKey returns the path of the long-term key of a processor, or of ledger.Authority.
func (d Dir) ProcessorKey(p ledger.ProcessorID) string {
	if p == ledger.Authority {
		return d.path("keys", "authority.key")
	}
	return d.path("keys", "processor-%d.key", p)
}

// OperatorKey returns the path of the key with which an operator approves amendments.
func (d Dir) OperatorKey(operator int) string { return d.path("keys", "operator-%d.key", operator) }

// AuditorKey returns the path of the auditor's key.
func (d Dir) AuditorKey() string { return d.path("keys", "auditor.key") }

// GatewayGrants returns the path of the token file of a processor's gateway, which holds only hashes.
func (d Dir) GatewayGrants(p ledger.ProcessorID) string {
	return d.path("keys", "gateway-%d.grants", p)
}

// GatewayToken returns the path of a caller's copy of a token that has every scope at that gateway.
func (d Dir) GatewayToken(p ledger.ProcessorID) string { return d.path("keys", "gateway-%d.token", p) }

// ConsoleToken returns the path of the token that opens the ledger's contents in the console.
func (d Dir) ConsoleToken() string { return d.path("keys", "console.token") }

// ValidatorConfig returns the path of a validator's configuration.
func (d Dir) ValidatorConfig(id ledger.ValidatorID) string {
	return d.path("config", "validator-%d.toml", id)
}

// ValidatorData returns the path of a validator's disk.
func (d Dir) ValidatorData(id ledger.ValidatorID) string { return d.path("data", "validator-%d", id) }

// GatewayData returns the path of a gateway's disk.
func (d Dir) GatewayData(p ledger.ProcessorID) string { return d.path("data", "gateway-%d", p) }

func (d Dir) log(name string, n int) string { return d.path("logs", "%s-%d.log", name, n) }

// absolute returns the folder's one true name, by which its processes are recognised.
func (d Dir) absolute() (Dir, error) {
	path, err := filepath.Abs(string(d))
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	return Dir(path), err
}

// ReadGenesis reads and checks genesis.
func (d Dir) ReadGenesis() (*ledger.Genesis, error) {
	data, err := os.ReadFile(d.Genesis())
	if err != nil {
		return nil, fmt.Errorf("%s holds no network: %w", d, err)
	}
	return ledger.ParseGenesis(data)
}

// ReadPlan reads where the network's processes listen.
func (d Dir) ReadPlan() (*Plan, error) { return readJSON[Plan](d.plan()) }

// ReadManifest reads what runs now. It fails until transfers can commit.
func (d Dir) ReadManifest() (*Manifest, error) {
	m, err := readJSON[Manifest](d.manifest())
	if err != nil {
		return nil, fmt.Errorf("no network is running in %s: %w", d, err)
	}
	return m, nil
}

// Plan is what genesis does not say about a test network. It never changes.
type Plan struct {
	// Host names the machine that this folder is on, if the network has several.
	Host       string      `json:"host,omitempty"`
	Validators []Placement `json:"validators"`
	// Gateways has an address for each processor. It is empty in a network of several hosts, as are
	// Authority and Console.
	Gateways  []string `json:"gateways,omitempty"`
	Authority string   `json:"authority,omitempty"`
	Console   string   `json:"console,omitempty"`
}

// Placement says where a validator runs.
type Placement struct {
	Host  string `json:"host,omitempty"`
	Admin string `json:"admin"` // the address of its status and metrics
}

// Fleet lists the validators of all hosts, with their IDs and status pages only.
func (p *Plan) Fleet() []Validator {
	fleet := make([]Validator, len(p.Validators))
	for id, placement := range p.Validators {
		fleet[id] = Validator{ID: ledger.ValidatorID(id), StatusURL: "http://" + placement.Admin + "/status"}
	}
	return fleet
}

// Manifest lists the processes of a running local network.
type Manifest struct {
	Gateways     []Gateway   `json:"gateways"`
	Authority    *Gateway    `json:"authority,omitempty"` // the clearing authority's gateway
	ConsoleURL   string      `json:"console_url"`
	ConsoleToken string      `json:"console_token"`
	Validators   []Validator `json:"validators"` // last, because it is long
}

// Process is a running program, and how to run it again.
type Process struct {
	PID     int      `json:"pid"`
	DataDir string   `json:"data_dir"`
	Command []string `json:"command"`
	Env     []string `json:"env,omitempty"` // tuning for a crowded machine; Command works without it
	Log     string   `json:"log"`

	born birth
}

// Validator is a validator's process.
type Validator struct {
	ID ledger.ValidatorID `json:"id"`
	Process
	StatusURL string `json:"status_url"`
}

// Gateway is a gateway's process.
type Gateway struct {
	Processor ledger.ProcessorID `json:"processor"`
	URL       string             `json:"url"`
	Token     string             `json:"token"`
	Process
}

func readJSON[T any](path string) (*T, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	value := new(T)
	if err := json.Unmarshal(data, value); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}
