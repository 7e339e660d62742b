package report

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	sealView, committeeView = "seal_view", "committee_view"
	// hearsay is the reason of a validator that has none of its own.
	hearsay = "others have complained"
	// unexplained is the reason where a program logs none. Such a program also logs only one change in five seconds.
	unexplained = "no reason is logged"
	secondTry   = "a second try" // a new view under the same leader
	// sameChange is within how long equal lines are of one change. A committee's views begin again in each epoch.
	sameChange = 30 * time.Second
)

var (
	changeLine = regexp.MustCompile(`^time=(\S+) .*msg=(` + sealView + `|` + committeeView + `) validator=(\d+) .*detail="([^"]*?)(?:, since ([^"]*))?"`)
	// A validator that is behind enters the same view of the seal at another height, and perhaps from another view.
	whereFrom = regexp.MustCompile(`^height \d+| replaces \d+$`)
	figures   = regexp.MustCompile(`[0-9][0-9.]*(ms|s\b)?`)
)

// change is a change of leader, as a validator has logged it.
type change struct {
	at                     time.Time
	kind, by, what, reason string
}

type changes []change

func (all *changes) read(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	log, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(log)
	for lines.Scan() {
		if m := changeLine.FindStringSubmatch(lines.Text()); m != nil && !strings.HasSuffix(m[4], secondTry) {
			at, err := time.Parse(time.RFC3339, m[1])
			if err != nil {
				return err
			}
			*all = append(*all, change{at, m[2], m[3], whereFrom.ReplaceAllString(m[4], ""), cmp.Or(figures.ReplaceAllString(m[5], "N"), unexplained)})
		}
	}
	return lines.Err()
}

// distinct returns each change once, with the reason that most validators had of their own.
func (all changes) distinct() (once changes) {
	slices.SortFunc(all, func(a, b change) int { return a.at.Compare(b.at) })
	latest := map[string]int{}
	var given []map[string]int
	for _, c := range all {
		i, seen := latest[c.what]
		if !seen || c.at.Sub(once[i].at) > sameChange {
			i, once, given = len(once), append(once, c), append(given, map[string]int{})
			latest[c.what] = i
		}
		if c.reason != hearsay {
			given[i][c.reason]++
		}
		if given[i][c.reason] > given[i][once[i].reason] {
			once[i].reason = c.reason
		}
	}
	return once
}

func (all changes) between(from, to time.Time) changes {
	return slices.DeleteFunc(slices.Clone(all), func(c change) bool { return c.at.Before(from) || !c.at.Before(to) })
}

func (all changes) count(kind string) int {
	return len(slices.DeleteFunc(slices.Clone(all), func(c change) bool { return c.kind != kind }))
}

func (all changes) reasons() string {
	counts := map[string]int{}
	for _, c := range all {
		counts[c.kind+", since "+c.reason]++
	}
	var text strings.Builder
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "  %d × %s\n", counts[reason], reason)
	}
	return text.String()
}
