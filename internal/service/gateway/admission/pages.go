package admission

import "context"

const (
	// LargestPage is the most lines that a page can have.
	LargestPage = 10_000
	// smallestPage is the least that a page counts for, since its search costs something too.
	smallestPage = 250
)

// pages is the room for lines that one request has taken. Its context has it under pagesKey.
type (
	pages struct {
		of    *Share
		lines int64
	}
	pagesKey struct{}
)

// AwaitPage waits until a request's token has room for a page of so many lines, and keeps that until the answer has been sent.
// A page is made whole in memory, so a token with hundreds of requests would otherwise take gigabytes, and every core.
// Call it after any wait for the log. A second call replaces the first.
func AwaitPage(ctx context.Context, lines int) error {
	DropPage(ctx)
	room, wanted := ctx.Value(pagesKey{}).(*pages), int64(max(lines, smallestPage))
	if p := room.of.Await(ctx, Lines, wanted); p != nil {
		return p
	}
	room.lines = wanted
	return nil
}

// DropPage gives back any room that AwaitPage has taken.
func DropPage(ctx context.Context) {
	if room := ctx.Value(pagesKey{}).(*pages); room.lines > 0 {
		room.of.GiveBack(Lines, room.lines)
		room.lines = 0
	}
}
