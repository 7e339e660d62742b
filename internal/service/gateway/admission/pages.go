package admission

import "context"

const (
	// LargestPage is the most lines that a page can have.
	LargestPage = 10_000
	// smallPage is the size up to which a page never waits behind large ones. No call's default is more.
	smallPage = 1000
	// smallestPage is the least that a page counts for, since its search costs something too.
	smallestPage = 250
)

// AwaitPage waits until a request's token has room for a page of so many lines, and keeps that until the answer has been sent.
// A page is made whole in memory, so a token with hundreds of requests would otherwise take gigabytes, and every core.
// Call it after any wait for the log. A second call replaces the first.
func AwaitPage(ctx context.Context, lines int) error {
	DropPage(ctx)
	s, what, wanted := stayOf(ctx), Lines, int64(max(lines, smallestPage))
	if lines <= smallPage {
		what = FewLines
	}
	if p := s.of.Await(ctx, what, wanted); p != nil {
		return p
	}
	s.page, s.lines = what, wanted
	s.hold(what)
	return nil
}

// DropPage gives back any room that AwaitPage has taken.
func DropPage(ctx context.Context) {
	if s := stayOf(ctx); s.lines > 0 {
		s.release(s.page)
		s.of.GiveBack(s.page, s.lines)
		s.lines = 0
	}
}
