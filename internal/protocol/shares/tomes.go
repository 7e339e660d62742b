package shares

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A year has millions of volumes, which are too many to keep in a file each, or to read back at every start. So a keeper that has read
// back a stretch of them has it bound into one tome. A start then reads only each tome's ends, and the scrub goes on where it was.

// Tome is how many volumes are bound together. Tome t has those from t*Tome on.
const Tome = 1024

// Bindery is a shelf's memory of what has been read back. Every change is durable when it returns. To put a volume or set it aside is to
// doubt its tome.
type Bindery interface {
	// Bind takes each volume of a tome in order, from its first. With the last, that tome is checked for a place.
	Bind(v *Volume, share Share, place int) error
	Checked(tome uint64, place int) bool
	// Doubt leaves a tome unchecked until it has been bound again.
	Doubt(tome uint64) error
	// Scrubbed returns the last tome given to SetScrubbed, or zero if that is lost.
	Scrubbed() uint64
	SetScrubbed(tome uint64) error
	// Room says how the disk stands for the repair of a tome's volumes.
	Room(tome uint64) Room
}

// Room is what a disk has left. A share that is repaired takes room beside its tome, until that is bound again.
type Room int

// With Tight, there is room for only one tome's repair at a time. With Full, there is none.
const (
	Ample Room = iota
	Tight
	Full
)

// awaitsBinding reports whether a pass must stay above a tome, until the one that it has repaired has given back its room.
func (k *Keeper) awaitsBinding() bool {
	p := &k.pass
	if p.left%Tome != 0 || !k.binds() || !p.mended && len(p.repairs) == 0 || k.Bindery.Room(p.left/Tome-1) == Ample {
		return false
	}
	if len(p.repairs) == 0 && k.binding.next == k.binding.end {
		due := k.unbound()
		p.mended = due.next != due.end
	}
	return p.mended || len(p.repairs) > 0
}

// binds is false before protocol 6, since programs of protocol 5 could not read a tome.
func (k *Keeper) binds() bool {
	return k.Bindery != nil && k.view.Books.Roster.Protocol >= ledger.Protocol6
}

// binding is how far a keeper has come with a tome.
type binding struct {
	next, end uint64 // the volumes that are left
	due       time.Time
}

// bind copies one share into a tome, or looks for the next tome to bind.
func (k *Keeper) bind(now time.Time) bool {
	b := &k.binding
	if !k.binds() || k.last == nil || k.untied || k.view.Replaying {
		return false
	} else if now.Before(b.due) {
		k.workAt(b.due)
		return false
	}
	if b.next == b.end {
		if *b = k.unbound(); b.next == b.end {
			b.due = now.Add(k.about(k.period))
		}
		return true
	}
	v, share := k.readBack(b.next)
	if v == nil {
		*b = binding{due: now.Add(k.period)}
		return true
	} else if err := k.Bindery.Bind(v, share, k.place); err != nil {
		k.note("binding_failed", "volume %d stays as it is, and will be tried again: %v", v.Number, err)
		*b, k.pass.mended = binding{due: now.Add(k.period)}, false
		return true
	}
	b.next++
	spend(&b.due, now, len(share.Data)+fileWork, k.pace(now)/bindFraction)
	return true
}

// readBack returns a volume with its true share, if the scrub has tied it to the chain. If that has gone bad since, it begins a
// new pass, since the scrub may be weeks away.
func (k *Keeper) readBack(number uint64) (*Volume, Share) {
	v, err := k.disk.Volume(number)
	if err == nil && v.First() < k.heldFrom {
		return nil, Share{}
	} else if err == nil {
		if share, held := k.shareOf(v); held {
			return v, share
		}
	}
	k.note("share_damaged", "of volume %d, so this validator checks its shares again", number)
	k.doubt()
	return nil, Share{}
}

// unbound returns the newest tome that can be bound. Claims speak of recent volumes one by one, so a start must read those anyway.
func (k *Keeper) unbound() binding {
	for end := k.last.Number / Tome * Tome; end > 0; end -= Tome {
		if k.Bindery.Checked(end/Tome-1, k.place) {
			continue
		}
		if first, err := k.disk.Volume(end - Tome); err != nil || first.First() < k.heldFrom {
			break
		}
		if above, err := k.disk.Volume(end); err == nil && time.Duration(k.view.Time-above.Time) > 2*freshBeats*k.period {
			return binding{next: end - Tome, end: end}
		}
	}
	return binding{}
}

// skim takes a pass through a checked tome by its first and last descriptors, unless it is that tome's turn to be read.
// Until the keeper is complete, a pass reads one tome at most, and the first pass none.
func (k *Keeper) skim(now time.Time) bool {
	p := &k.pass
	if k.Bindery == nil || p.left%Tome != 0 || p.fetching != nil {
		return false
	}
	tome, scrubbed := p.left/Tome-1, k.Bindery.Scrubbed()
	if (scrubbed == 0 || tome < scrubbed) && (k.heldFrom <= k.origin || p.mayRead) {
		p.mayRead = false
		_ = k.Bindery.SetScrubbed(tome) // a failure stops the store
		return false
	} else if !k.Bindery.Checked(tome, k.place) {
		return false
	}
	last, err := k.disk.Volume(p.left - 1)
	if err != nil || last.Hash() != p.want || k.compareEnd(last) == foreign {
		return false
	}
	first, err := k.disk.Volume(p.left - Tome)
	if err != nil {
		return false
	}
	p.left, p.want, p.reached = first.Number, first.Previous, first.First()
	spend(&p.next, now, 2*fileWork, k.pace(now))
	return true
}

// doubtTome sees to it that no restart forgets a fault of a volume.
func (k *Keeper) doubtTome(volume uint64) {
	if k.Bindery != nil {
		_ = k.Bindery.Doubt(volume / Tome) // a failure stops the store
	}
}
