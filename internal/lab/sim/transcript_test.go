package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// TestTranscripts plays the scripts in testdata/transcripts, with the referee watching. After a change to
// the protocol, run it with -rewrite and review the difference. The commands are:
//
//	network committees=N size=N [epoch=ROUNDS]
//	                              start a healthy network, and show who leads
//	pay committee=N [steadily]    book a bundle with a committee, or one in every beat from now on
//	kill|wipe|start ID...         act on validators
//	drop KIND [seal] [commit] [from=(ID,...)] [endorsing]
//	                              lose such messages
//	mend                          stop losing them
//	run blocks=N|for=D|round=N|voting=ID|logged [show=(ID,...) lines=(WORD,...)] [quietly]
//	                              run, and show the blocks, and their events and messages that have those words
//	status ID...
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		var s script
		datadriven.RunTest(t, path, s.play)
	})
}

type script struct {
	*world
	out     strings.Builder
	digests []string
}

func (s *script) play(t *testing.T, d *datadriven.TestData) string {
	s.out.Reset()
	switch d.Cmd {
	case "network":
		s.found(t, d)
	case "kill", "wipe", "start", "status":
		for _, m := range s.listed(t, d) {
			s.act(d.Cmd, m)
		}
	case "pay":
		var committee int
		d.ScanArgs(t, "committee", &committee)
		s.pay(committee, d.HasArg("steadily"))
	case "drop":
		s.drop(t, d)
	case "mend":
		for _, remedy := range s.remedy {
			remedy()
		}
	case "run":
		s.run(t, d)
	default:
		d.Fatalf(t, "there is no command %q", d.Cmd)
	}
	return s.out.String()
}

func (s *script) found(t *testing.T, d *datadriven.TestData) {
	shape := Shape{Window: 48, EpochRounds: 1200}
	d.ScanArgs(t, "committees", &shape.Committees)
	d.ScanArgs(t, "size", &shape.Size)
	d.MaybeScanArgs(t, "epoch", &shape.EpochRounds)
	s.world = quietWorld(1, shape)
	s.begin()
	s.await("starting", func() string { return s.laggard(3) })
	s.runFor(2 * time.Second)
	for height := s.referee.height(); s.referee.height() == height; {
		s.runFor(ms)
	}
	s.runFor(beat / 2) // until everyone has that block
	at, open := s.referee.head().Epoch, s.referee.height()+1
	fmt.Fprintf(&s.out, "the seal is led by v%d, then v%d, then v%d\n", s.referee.leader(), s.referee.sealLeader(open, 1), s.referee.sealLeader(open, 2))
	for c, committee := range at.Plan.Committees {
		fmt.Fprintf(&s.out, "c%d is led by %v in turn\n", c, committee.Succession)
	}
}

func (s *script) pay(committee int, steadily bool) {
	bundle := s.sender.sign()
	for {
		round, _, _ := s.sender.nextSlot(bundle.ID, 0)
		if s.params().HasSlot(committee, round) {
			break
		}
		s.runFor(10 * ms)
	}
	s.sender.await(bundle)
	if steadily {
		s.every(beat, func() bool { s.sender.await(s.sender.sign()); return true })
	}
}

func (s *script) machine(t *testing.T, name string) *machine {
	i := slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == name })
	if i < 0 {
		t.Fatalf("there is no validator %q", name)
	}
	return s.machines[i]
}

func (s *script) listed(t *testing.T, d *datadriven.TestData) (machines []*machine) {
	for _, arg := range d.CmdArgs {
		machines = append(machines, s.machine(t, arg.Key))
	}
	return machines
}

func (s *script) act(command string, m *machine) {
	switch command {
	case "kill":
		m.kill()
	case "wipe":
		m.wipe()
	case "start":
		m.start()
	case "status":
		status := m.core.Status()
		fmt.Fprintf(&s.out, "%s: voting=%t leads_committee=%t leads_seal=%t committee_view=%d\n",
			m.name, status.Voting, status.LeadsCommittee, status.LeadsSeal, status.CommitteeView)
	}
}

func (s *script) drop(t *testing.T, d *datadriven.TestData) {
	kind, seal, commit, endorsing := d.CmdArgs[0].Key, d.HasArg("seal"), d.HasArg("commit"), d.HasArg("endorsing")
	var senders []string
	d.MaybeScanArgs(t, "from", &senders)
	s.remedy = append(s.remedy, s.sever(func(from, _ *host, m wire.Message) bool {
		if m == nil || wire.Name(unwrapped(m)) != kind || senders != nil && !slices.Contains(senders, from.name) {
			return false
		}
		statement := statementOf(m)
		if endorsing {
			return statement != nil && statement.Endorsers != 0
		}
		return statement == nil || (!seal || statement.Committee == proof.Fleet) && (!commit || statement.Phase == proof.Commit)
	}))
}

func (s *script) run(t *testing.T, d *datadriven.TestData) {
	var blocks, round uint64
	var length time.Duration
	var voter string
	var shown, words []string
	d.MaybeScanArgs(t, "round", &round)
	d.MaybeScanArgs(t, "blocks", &blocks)
	d.MaybeScanArgs(t, "for", &length)
	d.MaybeScanArgs(t, "voting", &voter)
	d.MaybeScanArgs(t, "show", &shown)
	d.MaybeScanArgs(t, "lines", &words)
	var trace strings.Builder
	s.trace, s.traceMessages = &trace, true
	height, end := s.referee.height()+blocks, s.now+length
	waiting := func() bool {
		return s.referee.height() < height || s.now < end || s.referee.head().Epoch.Round < round ||
			d.HasArg("logged") && len(s.sender.pending) > 0 || voter != "" && !s.machine(t, voter).core.Status().Voting
	}
	s.guard(func() {
		for waiting() {
			if s.runFor(ms); s.now > end+time.Minute {
				s.fail("it never happened")
			}
		}
	})
	s.trace = nil
	if s.result.Failure != "" {
		d.Fatalf(t, "%s", s.result.Failure)
	}
	for line := range strings.Lines(trace.String()) {
		fields := strings.Fields(line)[1:] // without the time
		wanted := func(field string) bool { return slices.Contains(words, strings.TrimSuffix(field, ":")) }
		if fields[0] == "*" && !d.HasArg("quietly") || slices.Contains(shown, fields[0]) && fields[1] != "lost" && slices.ContainsFunc(fields, wanted) {
			s.show(strings.TrimPrefix(strings.Join(fields, " "), "* "))
		}
	}
}

var (
	digest = regexp.MustCompile(`\b[0-9a-f]{6}\b`)
	source = regexp.MustCompile(`( <-) v\d+| x\d+$| from validator \d+`)
)

// show leaves out what would change with any small shift in timing: repeats, senders, counts of votes and the
// digests themselves, which get a letter each.
func (s *script) show(line string) {
	line = digest.ReplaceAllStringFunc(source.ReplaceAllString(line, "$1"), func(digest string) string {
		if !slices.Contains(s.digests, digest) {
			s.digests = append(s.digests, digest)
		}
		return string(rune('A' + slices.Index(s.digests, digest)))
	})
	if !strings.Contains(s.out.String(), line+"\n") {
		fmt.Fprintln(&s.out, line)
	}
}
