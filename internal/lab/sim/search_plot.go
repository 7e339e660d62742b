package sim

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// Plot is one attack of the liar that searches: a network, who lies in it, and their moves. It is plain data that
// decides a whole run, so it can be varied, shrunk, and kept in a file as a test.
type Plot struct {
	Seed  uint64
	Shape Shape
	Load  Load
	// Liars is how many validators lie, and Placing says which. One processor is always with them.
	Liars   int
	Placing Placing
	// Length is how long they try. They go on beyond it for as long as somebody is kept waiting.
	Length time.Duration
	Moves  []Move

	plant func(*world) // a flaw, to test the search itself
}

// Load is what the honest processors ask of the network.
type Load string

// The loads.
const (
	Idle    Load = "idle"    // a bundle and a transfer about every two seconds
	Busy    Load = "busy"    // a transfer in every round
	Watched Load = "watched" // one bundle after another, and a client that only follows the log
)

// Placing is a way to choose the liars, once the load has begun.
type Placing string

// The placings. None puts more than f liars in a committee at first.
const (
	SealLeaders      Placing = "the seal's leader and its successors"
	SealSuccessors   Placing = "the successors of the seal's leader"
	CommitteeLeaders Placing = "the first leaders of committees"
	Bystanders       Placing = "the last in line to lead"
	EveryColumn      Placing = "spread over the columns"
	Sources          Placing = "those that the client follows"
	Anywhere         Placing = "anywhere"
)

// Verb is what a move does with messages.
type Verb string

// The verbs. All but Invent act on what the liar's honest core hears or says.
const (
	Ignore   Verb = "ignore"
	Withhold Verb = "withhold"
	Delay    Verb = "delay"
	Trickle  Verb = "trickle" // let one go to each peer in every Time
	Alter    Verb = "alter"
	Add      Verb = "add" // send the true message, and an altered one after it
	Invent   Verb = "invent"
)

// Move is one habit of all the lying validators, or of the processor.
type Move struct {
	Verb      Verb
	Processor bool `json:",omitzero"`
	// Kind is the name of a message, or empty for all. About and Phase narrow it, unless they are zero.
	Kind  string `json:",omitzero"`
	About About  `json:",omitzero"`
	Phase uint8  `json:",omitzero"`
	// Peers names an audience: whom the messages go to or, for Ignore, come from. It is everyone if empty.
	Peers string `json:",omitzero"`
	Edits []Edit `json:",omitzero"`
	// Time is the delay, or the period of inventions. With Doubling, it doubles with each view of the open height.
	Time     time.Duration `json:",omitzero"`
	Doubling bool          `json:",omitzero"`

	// The move is made only its first so many Times, and only in every third Spell, unless those are zero.
	Times int           `json:",omitzero"`
	Spell time.Duration `json:",omitzero"`
	// Each time, it makes 1+Variants messages, and sends each 1+Copies times. New bundles serve for 1+Reuse times.
	Variants, Copies, Reuse int `json:",omitzero"`
	// An invention starts from the last such message that was Overheard, or else from the present state of the log.
	Overheard bool `json:",omitzero"`
	Relayed   bool `json:",omitzero"`
	// A Brazen move also sends what lacks the right signatures, and so is likely to get its liar shunned.
	Brazen bool `json:",omitzero"`
}

// About says which instances of PBFT a move concerns.
type About string

// An invention is about its liar's own committee, unless it is about the seal.
const (
	TheSeal    About = "the seal"
	ACommittee About = "a committee"
	NextEpoch  About = "the next epoch"
)

// Edit gives a field of a message, or of each element of a list in it, one of the named values.
type Edit struct{ Field, Value string }

// ReadPlot reads a plot from a file of JSON.
func ReadPlot(path string) (*Plot, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p := new(Plot)
	if err := json.Unmarshal(data, p); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, p.check()
}

// check reports a plot that names what does not exist, as an old one may after the messages have changed.
func (p *Plot) check() error {
	for i := range p.Moves {
		m, k := &p.Moves[i], kindNamed(p.Moves[i].Kind)
		if k == nil && (m.Kind != "" || m.Verb == Invent || m.Verb == Alter || m.Verb == Add) {
			return fmt.Errorf("there is no kind of message %q", m.Kind)
		}
		if m.Peers != "" && audienceNamed(m.Peers) == nil {
			return fmt.Errorf("there is no audience %q", m.Peers)
		}
		if m.Verb == Invent && m.Time <= 0 || m.Processor && m.Verb != Invent {
			return fmt.Errorf("nobody can %v", m)
		}
		for _, e := range m.Edits {
			if k == nil || !k.has(e.Field) || valueNamed(e.Value, k.field(e.Field)) == nil {
				return fmt.Errorf("%s has no field %s that can be %q", m.Kind, e.Field, e.Value)
			}
		}
	}
	if !slices.Contains(placings, p.Placing) || p.Shape.Reserves > 0 {
		return fmt.Errorf("liars cannot be placed %q in %v", p.Placing, p.Shape)
	}
	return nil
}

func (p *Plot) String() string {
	text := fmt.Sprintf("%v, %s, for %v; ", p.Shape, p.Load, p.Length)
	if p.Liars == 0 {
		text += "no validator lies"
	} else {
		text += fmt.Sprintf("%d lying, %s", p.Liars, p.Placing)
	}
	for i := range p.Moves {
		text += "\n    " + p.Moves[i].String()
	}
	return text
}

// Summary names the move's verb and kind.
func (m *Move) Summary() string {
	text := strings.TrimSpace(string(m.Verb) + " " + m.Kind)
	if m.Processor {
		text = "as a processor, " + text
	}
	return text
}

func (m *Move) String() string {
	text := m.Summary()
	note := func(applies bool, format string, args ...any) {
		if applies {
			text += fmt.Sprintf(format, args...)
		}
	}
	note(m.Kind == "", " everything")
	note(m.About != "", " about %s", m.About)
	note(m.Phase != 0, " in phase %d", m.Phase)
	note(m.Peers != "", ", with %s", m.Peers)
	note(m.Verb == Delay, ", by %v", m.Time)
	note(m.Verb == Trickle || m.Verb == Invent, ", every %v", m.Time)
	note(m.Doubling, ", doubling")
	note(m.Times > 0, ", %d times", m.Times)
	note(m.Spell > 0, ", in spells of %v", m.Spell)
	note(m.Variants > 0, ", %d variants", 1+m.Variants)
	note(m.Copies > 0, ", %d copies", 1+m.Copies)
	note(m.Reuse > 0, ", each bundle %d times", 1+m.Reuse)
	note(m.Overheard, ", as overheard")
	note(m.Relayed, ", relayed")
	note(m.Brazen, ", brazenly")
	for _, e := range m.Edits {
		text += fmt.Sprintf("; %s: %s", e.Field, e.Value)
	}
	return text
}
