package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// A network is the folder that `tidewater dev` or `tidewater host found` made.
type network struct {
	binary  string
	dir     string
	genesis genesis
	admin   []string // each validator's status address
	pruning []int    // validators that the check has told to prune
}

type genesis struct {
	schemeTerms
	Params struct {
		Committees    int           `json:"committees"`
		CommitteeSize int           `json:"committee_size"`
		Window        int           `json:"window"`
		Round         time.Duration `json:"round_ns"`
	} `json:"params"`
	Quota struct {
		NewAccounts  int `json:"new_accounts"`
		ProfileBytes int `json:"profile_bytes"`
		holdQuota
	} `json:"quota"`
	Threshold  int `json:"threshold"`
	Validators []struct {
		Operator int    `json:"operator"`
		Address  string `json:"address"`
	} `json:"validators"`
	Processors []opening `json:"processors"`
}

// roundBound is the bound of docs/reference/guarantees.md, in sealed rounds. The order of the seal's leaders cannot be seen from
// outside, so it always allows for one faulty leader of the seal. It allows nothing for changes of epoch.
func (g *genesis) roundBound() int {
	const sealLeaders = 1
	f, round := (g.Params.CommitteeSize-1)/3, g.Params.Round
	tenure := max(2400*time.Millisecond, 24*round)
	documented := int((time.Duration(f+sealLeaders+1)*tenure + tenure/3) / round)
	// With long rounds it also holds waits to two windows of 1.6 s and a view change for each leader, and one window more.
	window := max(8, int(1600*time.Millisecond/round))
	return min(documented, (f+1)*(2*window+4)+window)
}

// oneSeat gives the operators of the validators, leaving out those that have too many for one seat in each committee.
func (g *genesis) oneSeat() map[int]int {
	operators, counts := map[int]int{}, map[int]int{}
	for id, v := range g.Validators {
		operators[id] = v.Operator
		counts[v.Operator]++
	}
	maps.DeleteFunc(operators, func(_, operator int) bool { return counts[operator] > g.Params.Committees })
	return operators
}

type holdQuota struct {
	OpenHolds   int   `json:"open_holds"`
	HoldSeconds int64 `json:"hold_seconds"`
}

type opening struct {
	Accounts int   `json:"accounts"`
	Balance  int64 `json:"opening_balance,string"`
}

type status struct {
	Position       uint64 `json:"position"`
	Round          int    `json:"round"`
	Epoch          int    `json:"epoch"`
	Committee      int    `json:"committee"`
	LeadsCommittee bool   `json:"leads_committee"`
	LeadsSeal      bool   `json:"leads_seal"`
	Voting         bool   `json:"voting"`
}

func openNetwork(binary, dir string) (*network, error) {
	n := &network{binary: binary, dir: dir}
	var layout struct{ Validators []struct{ Admin string } }
	if err := errors.Join(readJSON(n.genesisPath(), &n.genesis), readJSON(filepath.Join(dir, "network.json"), &layout)); err != nil {
		return nil, err
	}
	for _, v := range layout.Validators {
		n.admin = append(n.admin, v.Admin)
	}
	return n, nil
}

func (n *network) genesisPath() string { return filepath.Join(n.dir, "genesis.json") }

func (n *network) keyPath(processor int) string {
	if processor == authorityID {
		return filepath.Join(n.dir, "keys", "authority.key")
	}
	return filepath.Join(n.dir, "keys", fmt.Sprintf("processor-%d.key", processor))
}

// askAll asks every validator's status port. One that does not answer has the zero value, and the code 0.
func askAll[T any](ctx context.Context, n *network, path string) (all []T, codes []int) {
	all, codes = make([]T, len(n.admin)), make([]int, len(n.admin))
	inParallel(len(all), 256, func(id int) { all[id], codes[id] = ask[T](ctx, n, id, path) })
	return all, codes
}

func ask[T any](ctx context.Context, n *network, id int, path string) (answer T, code int) {
	code = n.read(ctx, id, path, func(page io.Reader) { _ = json.NewDecoder(page).Decode(&answer) }) // half an answer is none
	return answer, code
}

// read gives take a page of a validator's status port, if it answers. It returns the HTTP status, or 0.
func (n *network) read(ctx context.Context, id int, path string, take func(io.Reader)) int {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.admin[id]+path, nil)
	if err != nil {
		return 0
	}
	response, err := web.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	take(response.Body)
	return response.StatusCode
}

func (n *network) statuses(ctx context.Context) []status {
	all, _ := askAll[status](ctx, n, "/status")
	return all
}

// An accusation is a proof of equivocation.
type accusation struct {
	Signer     int       `json:"signer"`
	Signatures [2]string `json:"signatures"`
}

// summarise gives the highest position, round and epoch, and the validators that do not vote.
func summarise(all []status) (top status, silent []int) {
	for id, s := range all {
		top.Position, top.Round, top.Epoch = max(top.Position, s.Position), max(top.Round, s.Round), max(top.Epoch, s.Epoch)
		if !s.Voting {
			silent = append(silent, id)
		}
	}
	return top, silent
}

// tidewater runs a command of the binary with --json.
func (n *network) tidewater(ctx context.Context, answer any, args ...string) error {
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, n.binary, append(args, "--json")...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if decodeErr := json.Unmarshal(out, answer); err == nil {
		return decodeErr
	}
	text := strings.TrimSpace(complaints.String())
	return fmt.Errorf("%s: %w: %s", args[0], err, text[max(0, len(text)-400):])
}

// A member is a validator as dev.json describes it.
type member struct {
	Command []string `json:"command"`
	DataDir string   `json:"data_dir"`
}

// found makes a network with `tidewater dev` and stops it, so that the check can run every process as its own child.
func found(ctx context.Context, binary, dir string, flags ...string) ([]member, error) {
	var output strings.Builder
	dev := exec.Command(binary, append([]string{"dev", "--dir", dir, "--gateways", "0"}, flags...)...)
	dev.Stdout, dev.Stderr = &output, &output
	if err := dev.Start(); err != nil {
		return nil, err
	}
	running, ended := context.WithTimeout(ctx, 3*time.Minute)
	defer ended()
	exit := make(chan error, 1)
	go func() {
		exit <- dev.Wait()
		ended()
	}()
	var listing struct{ Validators []member }
	err := errors.New("it ended at once")
	for err != nil && sleep(running, 100*time.Millisecond) {
		err = readJSON(filepath.Join(dir, "dev.json"), &listing)
	}
	_ = dev.Process.Signal(syscall.SIGTERM) // it may have ended already
	if err = errors.Join(err, <-exit); err != nil {
		return nil, fmt.Errorf("tidewater dev: %w\n%s", err, &output)
	}
	return listing.Validators, nil
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}
