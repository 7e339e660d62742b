package iso20022

import (
	"cmp"
	"math"
	"strings"
	"time"
)

const (
	widestZone = 14 * time.Hour
	zoneStep   = 15 * time.Minute // every zone is a multiple of it
)

// stamp is a date and time as a message gives it. Without a zone it is on a local clock, and Time only has that clock's figures.
type stamp struct {
	time.Time
	valid, zoned bool
}

var (
	isDayAndClock = matcher(`\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d`)
	isOffset      = matcher(`[+-]\d\d:[0-5]\d`)
)

func parseStamp(text string) stamp {
	const dayEnd, clockEnd, mostDigits = len("2030-01-31T"), len("2030-01-31T17:00:00"), 30
	if text = strings.Trim(text, xmlSpace); len(text) < clockEnd || !isDayAndClock(text[:clockEnd]) {
		return stamp{}
	}
	zone, fraction := text[clockEnd:], ""
	if digits, found := strings.CutPrefix(zone, "."); found {
		zone = strings.TrimLeft(digits, "0123456789")
		if fraction = digits[:len(digits)-len(zone)]; fraction == "" {
			return stamp{}
		}
	}
	endOfDay := text[dayEnd:clockEnd] == "24:00:00" && strings.Trim(fraction, "0") == ""
	switch {
	case zone != "" && zone != "Z" && !isOffset(zone), !endOfDay && len(fraction) > mostDigits:
		return stamp{}
	case endOfDay:
		text = text[:dayEnd] + "00:00:00" + zone
	}
	if zone == "" {
		text += "Z"
	}
	t, err := time.ParseInLocation(time.RFC3339, text, time.UTC)
	if endOfDay {
		t = t.Add(24 * time.Hour)
	}
	if s := (stamp{t, true, zone != ""}); err == nil && t.Year() > 0 && s.offset().Abs() <= widestZone {
		return s
	}
	return stamp{}
}

// parseDate returns the start of a day, which may have a zone too.
func parseDate(text string) stamp {
	text = strings.Trim(text, xmlSpace)
	n := min(len(text), len(time.DateOnly))
	if text == "" || strings.HasPrefix(text[n:], ".") {
		return stamp{}
	}
	return parseStamp(text[:n] + "T00:00:00" + text[n:])
}

func (s stamp) offset() time.Duration {
	_, seconds := s.Zone()
	return time.Duration(seconds) * time.Second
}

// moment reads a time that limits a transaction. A local time is in the sender's zone, which only an offset in CreDtTm
// shows: systems everywhere write UTC there.
func (r *reader) moment(n node, text string) time.Time {
	s := parseStamp(text)
	switch {
	case !s.valid:
		n.rejectf(wrongDate, "give a time such as 2030-01-31T17:00:00Z")
	case s.zoned:
	case r.created.offset() == 0:
		n.rejectf(wrongDate, "give this time with its zone, such as Z or +01:00")
	default:
		return s.Add(-r.created.offset())
	}
	return s.Time
}

// nanoseconds returns the nearest time that an entry can have.
func nanoseconds(t time.Time) int64 { return max(int64(t.Sub(time.Unix(0, 0))), Void+1) }

// timing returns when a payment was accepted, or zero if it does not say, and when its time is up. A time of acceptance that
// lies ahead cannot lengthen that.
func (r *reader) timing(n node) (accepted time.Time, until int64) {
	start := r.now
	if stated := n.at("AccptncDtTm"); stated.present() {
		if accepted = r.moment(stated, stated.optional()); accepted.Before(start) {
			start = accepted
		}
	}
	until = nanoseconds(start.Add(r.TimeLimit))
	return accepted, min(until, cmp.Or(r.deadline(n), until))
}

func (r *reader) settlementDate(n node) node {
	return n.at("IntrBkSttlmDt").or(r.header.at("IntrBkSttlmDt"))
}

// Void is the Deadline of a transaction that is early only by its message's header, or only by minutes. Another copy, under
// another header or at another gateway, may have been paid or be on its way. Only the log can tell, so the transaction is
// submitted in a form that cannot be paid: whichever copy takes the key decides for all.
const Void = 1

// nearMidnight is longer than a copy can wait at a gateway.
const nearMidnight = 10 * time.Minute

// imminent is more than a sender's clock and the log's differ in plain use.
const imminent = time.Minute

// noteEarly takes the time that is left until a transaction may be paid.
func (t *Transaction) noteEarly(left time.Duration) {
	if left > 0 {
		t.Entry.Deadline, t.Imminent = Void, left <= imminent
	}
}

// untilDay returns the time that is left until a transaction's settlement date, on a clock that is so far ahead of UTC.
func (r *reader) untilDay(n node, ahead time.Duration) time.Duration {
	date := parseDate(r.settlementDate(n).optional())
	if !date.valid {
		return 0
	}
	return date.Add(date.offset()).Sub(r.now.Add(ahead))
}

// ownZone returns the zone that a transaction has under any header: that of its date, or else of its acceptance.
func (r *reader) ownZone(n node) (ahead time.Duration, known bool) {
	for _, s := range []stamp{parseDate(r.settlementDate(n).optional()), parseStamp(n.at("AccptncDtTm").optional())} {
		if s.zoned {
			return s.offset(), true
		}
	}
	return widestZone, false
}

// untilItsDay is untilDay on the sender's clock. A message that tells nothing of that clock is held to the ledger's own day.
//
// A CreDtTm without a zone is a reading of that clock, which has gone on since. A file may have been made hours ago, so there
// it can only bring the day forward, and shows no zone: a guess would change, and take the day back, while the file is being paid.
func (r *reader) untilItsDay(n node) time.Duration {
	ahead, known := r.ownZone(n)
	if !known {
		ahead = r.created.offset()
		switch local := r.created.Sub(r.now); {
		case r.created.zoned || local.Abs() > widestZone:
		case r.inFile:
			ahead = max(local, 0)
		default:
			ahead = max(local, local.Round(zoneStep))
		}
	}
	return r.untilDay(n, ahead)
}

// deadline returns the earliest of the times by which a transaction asks to be settled or rejected, or zero.
// The ledger settles at once, so a request to wait is refused: ignoring it would pay too soon.
func (r *reader) deadline(n node) (deadline int64) {
	dateNode := r.settlementDate(n)
	date := parseDate(dateNode.optional())
	if ahead, _ := r.ownZone(n); dateNode.present() && (!date.valid || r.untilDay(n, ahead) > nearMidnight) {
		dateNode.rejectf(wrongDate, notToday)
	}
	request := n.at("SttlmTmReq")
	if wait := request.at("FrTm").or(request.at("CLSTm")); wait.present() {
		wait.rejectf(wrongDate, "the ledger settles at once, so only TillTm and RjctTm can be honoured")
	}
	limit := func(at time.Time) { deadline = min(cmp.Or(deadline, math.MaxInt64), nanoseconds(at)) }
	for _, clock := range []node{request.at("TillTm"), request.at("RjctTm")} {
		if clock.present() && !date.valid {
			clock.rejectf(wrongDate, "give the day of this time in IntrBkSttlmDt")
		} else if clock.present() {
			limit(r.moment(clock, date.Format(time.DateOnly)+"T"+strings.TrimSpace(clock.optional())))
		}
	}
	for _, expiry := range []node{n.at("XpryDtTm"), r.header.at("XpryDtTm")} {
		if expiry.present() {
			limit(r.moment(expiry, expiry.optional()))
		}
	}
	return deadline
}

const notToday = "the ledger settles at once, so give a date that is no later than today"
