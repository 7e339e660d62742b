package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// DefaultKeep is how long a validator that names no archives keeps whole the blocks that it has coded.
const DefaultKeep = 24 * time.Hour

// KeepsWhole returns for how long coded blocks stay whole too.
func (r Retention) KeepsWhole() time.Duration {
	if r.prunes() {
		return r.Keep
	}
	return cmp.Or(r.Keep, DefaultKeep)
}

// Coded is how a validator's coded history stands. It is zero if there is none to come.
type Coded struct {
	Origin uint64     `json:"origin"` // the first height that is ever coded; zero while that is unknown
	Next   uint64     `json:"next"`   // from this height on it needs every block, to code it
	Safe   uint64     `json:"safe"`   // from Origin to this height it may do without whole blocks
	Prior  canon.Hash `json:"-"`      // of the header before Origin; zero while that is unknown
	// ExtraFrom, unless it is zero, is the height from which that is so only thanks to extra shards.
	ExtraFrom uint64 `json:"extra_from,omitzero"`
	// Lost is blocks below a restart order whose shares cannot be had, or zero. They are not safe, wherever they lie.
	Lost Span `json:"-"`
	// Unsettled means that it lacks blocks from Next on, and is asking whether the fleet has coded them.
	Unsettled   bool   `json:"unsettled"`
	Dropped     uint64 `json:"dropped"` // the highest block that this process has let its store delete
	Volumes     uint64 `json:"volumes"`
	Unchecked   uint64 `json:"unchecked_shares"` // that it has yet to read back or to fetch
	Claims      int    `json:"claims"`           // validators whose fresh claims it has
	RepairBytes uint64 `json:"repair_bytes"`     // that this process has fetched for its shares
	Repairing   bool   `json:"-"`                // it is fetching some now
	// Waiting counts the volumes that are packed and not stored yet. The others count those that this process has stored, by who worked out their hashes.
	Waiting       int    `json:"waiting_volumes"`
	CodedAlone    uint64 `json:"coded_alone"`
	CodedByOthers uint64 `json:"coded_by_others"`
	// Pages is how many of the founding pages of profiles are coded. PagesUnsettled means that it is asking whether any are.
	Pages          uint64 `json:"profile_pages,omitzero"`
	PagesUnsettled bool   `json:"-"`

	Mending Mending `json:"mending,omitzero"`
}

// Mending counts what this process has done about shares that no twin gave.
type Mending struct {
	// For its own, it has asked so many menders, and has begun to decode so many volumes alone.
	Asked uint64 `json:"asked"`
	Alone uint64 `json:"alone"`
	// For others', it has taken on so many volumes, and has given or declined so many shards.
	Volumes  uint64 `json:"volumes"`
	Given    uint64 `json:"given"`
	Declined uint64 `json:"declined"`
}

// Plus adds up two keepers' counts.
func (m Mending) Plus(o Mending) Mending {
	return Mending{m.Asked + o.Asked, m.Alone + o.Alone, m.Volumes + o.Volumes, m.Given + o.Given, m.Declined + o.Declined}
}

func (r *Replica) coded() Coded {
	if r.config.Coded == nil {
		return Coded{}
	}
	return r.config.Coded()
}

// wanted returns the parts of some holes that must be filled.
func (r *Replica) wanted(holes []Span) []Span {
	all, coded := Span{r.fetchFrom(), r.height()}, r.coded()
	if held := r.disk.Checkpoints(); len(held) > 0 {
		coded.Safe = min(coded.Safe, max(held[0].First, 1)-1)
	}
	if holes = Within(all, holes); coded.Origin == 0 || coded.Safe < coded.Origin || r.config.Retention.Whole {
		return holes
	}
	lost := Span{max(coded.Lost.First, coded.Origin), min(coded.Lost.Last, coded.Safe)}
	return slices.Concat(Within(Span{1, coded.Origin - 1}, holes), Within(lost, holes), Within(Span{coded.Safe + 1, all.Last}, holes))
}

// addCoded completes an answer that speaks of the blocks up to a height.
func (r *Replica) addCoded(answer *wire.Holdings, to wire.Peer, height uint64) {
	coded := r.coded()
	if coded.Next == 0 {
		return
	}
	// Those who prune may count on a block until it is safely coded. Whoever amends the fleet may not: the shares could be the leavers'.
	if to.Role != wire.Validator && !r.config.Retention.Whole {
		answer.Archived = min(answer.Archived, max(coded.Origin, 1)-1)
	}
	if answer.Origin = coded.Origin; coded.Origin > 0 && coded.Unchecked == 0 && !coded.PagesUnsettled && len(Within(Span{coded.Next, height}, r.disk.Holes())) == 0 {
		answer.Shared = height
	}
}

// FoundingPages counts the full pages of profiles that some processors of genesis have. Only those are ever coded.
func FoundingPages(processors []ledger.Processor) (count uint64) {
	for i := range processors {
		count += uint64(min(len(processors[i].Profiles), int(processors[i].Accounts/ledger.ProfilePage)))
	}
	return count
}

// FoundingPage numbers those pages from 1, and returns zero for any other.
func FoundingPage(g *ledger.Genesis, id wire.PageID) uint64 {
	p := int(ledger.BookOwner(int(id.Book)))
	if p >= len(g.Processors) || uint64(id.Number) >= FoundingPages(g.Processors[p:p+1]) {
		return 0
	}
	return FoundingPages(g.Processors[:p]) + uint64(id.Number) + 1
}

// pagesCoded reports whether the validator does without the founding pages, at least for now.
func (r *Replica) pagesCoded() bool {
	coded := r.coded()
	return !r.config.Retention.Whole && (coded.Pages > 0 || coded.PagesUnsettled)
}

// sparePages returns how many of those it does without. It needs the rest, if the last volumes are lost, to code them again.
func (r *Replica) sparePages() uint64 {
	if coded := r.coded(); !coded.PagesUnsettled {
		return coded.Pages
	}
	return FoundingPages(r.books.Roster.Genesis.Processors)
}
