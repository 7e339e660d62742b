package sim

import (
	"math/rand/v2"
	"slices"
)

// The liar that searches draws a plot, plays it against the production code, and follows up any that does harm.
// journal/searching-liar.md says what it has found, and what it cannot find.

// Finding is what came of one seed.
type Finding struct {
	Seed uint64
	// Plot is the one that did the most harm, and Outcome says how much.
	Plot    *Plot
	Outcome Outcome
	// Plays counts the plots that were played, CutShort those given up, and Work their cost.
	Plays, CutShort, Work int
	// Told counts the false messages of each kind.
	Told map[string]int
}

const (
	// promising is the harm from which a plot is varied: more than a leader does by falling silent.
	promising = 0.4
	// A seed ends after so many variations in a row that did no more harm, or after so much work.
	barrenTries = 4
	seedWork    = 600_000
)

// SearchOptions make seeds dearer. The zero value costs about 0.15 core-seconds for each.
type SearchOptions struct {
	Large bool // networks of 40 to 128 validators
	Depth int  // how many times longer a promising plot is varied
	// From, if not empty, has known attacks, which are then combined in place of most of what is drawn.
	From []*Plot
}

// Search plays one seed's plot, and climbs from there towards more harm until a limit breaks.
func Search(seed uint64, options SearchOptions) Finding {
	random := rand.New(rand.NewPCG(seed, 0x736561726368))
	f := Finding{Seed: seed, Told: map[string]int{}}
	plot, depth := drawPlot(seed, random, options.Large), max(options.Depth, 1)
	if len(options.From) > 0 {
		plot = pick(random, options.From...).bred(plot, pick(random, options.From...), random)
	}
	for barren := 0; ; plot = f.Plot.varied(random, options.Large) {
		outcome := plot.Play(Options{})
		f.count(&outcome)
		if barren++; f.Plot == nil || outcome.Failure != "" || outcome.Harm > f.Outcome.Harm+0.02 {
			f.Plot, f.Outcome, barren = plot, outcome, 0
		}
		if outcome.Failure != "" || f.Outcome.Harm < promising || barren == depth*barrenTries || f.Work > depth*seedWork {
			return f
		}
	}
}

func (f *Finding) count(o *Outcome) {
	f.Plays, f.Work = f.Plays+1, f.Work+o.Work
	if o.CutShort {
		f.CutShort++
	}
	for _, k := range kinds() {
		f.Told[k.name] += o.Events["false "+k.name]
	}
}

// Shrink leaves out of a failing plot all that it can do without, and still fail in the same way.
func (f *Finding) Shrink() {
	try := func(change func(*Plot)) bool {
		simpler := f.Plot.clone()
		if change(simpler); simpler.String() == f.Plot.String() {
			return false
		}
		outcome := simpler.Play(Options{})
		if outcome.Verdict() != f.Outcome.Verdict() {
			return false
		}
		f.Plot, f.Outcome = simpler, outcome
		return true
	}
	for shrunk := true; shrunk; {
		shrunk = false
		for i := len(f.Plot.Moves) - 1; i >= 0; i-- {
			shrunk = try(func(p *Plot) { p.Moves = slices.Delete(p.Moves, i, i+1) }) || shrunk
		}
	}
	for i := range f.Plot.Moves {
		for j := len(f.Plot.Moves[i].Edits) - 1; j >= 0; j-- {
			try(func(p *Plot) { p.Moves[i].Edits = slices.Delete(slices.Clone(p.Moves[i].Edits), j, j+1) })
		}
		try(func(p *Plot) { p.Moves[i].Peers, p.Moves[i].Spell, p.Moves[i].Doubling = "", 0, false })
		try(func(p *Plot) { p.Moves[i].Overheard, p.Moves[i].Relayed, p.Moves[i].Brazen = false, false, false })
		try(func(p *Plot) { p.Moves[i].Copies = 0 })
		try(func(p *Plot) { p.Moves[i].Variants, p.Moves[i].Reuse = 0, 0 })
	}
	try(func(p *Plot) { p.Liars = min(p.Liars, 1) })
	try(func(p *Plot) { p.Shape.EpochRounds = 1200 })
}
