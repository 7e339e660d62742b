package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// isolated is set in the environment once the check has namespaces of its own. Only there does it touch the
// firewall or mount anything.
const isolated = "TIDEWATER_CHECK_ISOLATED"

// isolate runs this program again in new network, mount and process namespaces. It returns nil once there, and
// otherwise the reason why it cannot.
func isolate() error {
	if os.Getenv(isolated) != "" {
		return quietly(exec.Command("ip", "link", "set", "lo", "up"))
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	unshare := []string{"unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}
	trial := exec.Command(unshare[0], append(unshare[1:], "sh", "-c", "ip link set lo up && nft -f -")...)
	trial.Stdin = strings.NewReader(ruleset(1, "meta skgid 1"))
	if err := quietly(trial); err != nil {
		return err
	}
	command := append(append(unshare, self), os.Args[1:]...)
	return syscall.Exec(trial.Path, command, append(os.Environ(), isolated+"=1"))
}

// A side is the processes on one side of a cut. All are on loopback, so a connection is known by the group ID of
// the process that dialled it, and by the port that it dialled.
type side struct{ groups, ports []string }

func (s *side) add(p *process, address string) {
	s.groups = append(s.groups, fmt.Sprint(p.group))
	if _, port, err := net.SplitHostPort(address); err == nil {
		s.ports = append(s.ports, port)
	}
}

type firewall struct{ cuts int }

// cut silently drops, in both directions, the packets of connections that a dials to b. If both is set, it does
// the same for those that b dials to a. It replaces the last cut.
func (f *firewall) cut(a, b side, both bool) error {
	match := func(from, to side) string {
		return fmt.Sprintf("meta skgid {%s} tcp dport {%s}", strings.Join(from.groups, ","), strings.Join(to.ports, ","))
	}
	if both {
		return f.apply(match(a, b), match(b, a))
	}
	return f.apply(match(a, b))
}

func (f *firewall) heal() error { return f.apply() }

func (f *firewall) apply(matches ...string) error {
	if os.Getenv(isolated) == "" {
		return errors.New("not in a network namespace of the check's own")
	}
	f.cuts++
	nft := exec.Command("nft", "-f", "-")
	nft.Stdin = strings.NewReader(ruleset(f.cuts, matches...))
	return quietly(nft)
}

// dropped reports whether the present cut has caught any packet.
func (f *firewall) dropped() bool {
	listing, err := exec.Command("nft", "list", "chain", "inet", "cut", "arriving").Output()
	return err == nil && !strings.Contains(string(listing), "packets 0 ")
}

// ruleset marks connections as their packets leave, and drops those as they arrive, so the sender sees no error.
func ruleset(mark int, matches ...string) string {
	var rules strings.Builder
	for _, match := range matches {
		fmt.Fprintf(&rules, "%s ct mark set %d\n", match, mark)
	}
	return fmt.Sprintf(`flush ruleset
table inet cut {
	chain leaving {
		type filter hook output priority 0
		%s
	}
	chain arriving {
		type filter hook input priority 0
		ct mark %d counter drop
	}
}
`, &rules, mark)
}

func quietly(cmd *exec.Cmd) error {
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", cmd.Args[0], err, strings.TrimSpace(string(out)))
	}
	return nil
}
