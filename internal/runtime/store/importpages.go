package store

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// fillPages mends the pages of profiles that are not whole. Only other folders have the founding ones, and only blocks may have the latest.
func (im *importer) fillPages(ctx context.Context) error {
	lacking := im.newReopening().lacking
	if len(lacking) == 0 {
		return nil
	}
	var others []*profiles
	for _, path := range im.from.Folders {
		other, err := openProfiles(folder{fs: im.tree.dir.fs, path: path}, im.folders[0].log)
		if err != nil {
			im.done.Faults = append(im.done.Faults, fmt.Errorf("the profiles of %s: %w", path, err))
		} else {
			others = append(others, other)
		}
	}
	err := im.joinPages(ctx, others)
	if err == nil {
		err = im.reopen(ctx)
	}
	if err == nil {
		err = im.joinPages(ctx, others)
	}
	im.done.Pages = len(lacking) - len(im.newReopening().lacking)
	return err
}

// joinPages reads only the pages of which some other folder has anything.
func (im *importer) joinPages(ctx context.Context, others []*profiles) error {
	r := im.newReopening()
	for _, id := range slices.SortedFunc(maps.Keys(r.lacking), inFileOrder) {
		book, copies := &r.books.Books[id.Book], map[ledger.ValidatorID][][]byte{}
		if !slices.ContainsFunc(others, func(p *profiles) bool { return p.pages[id].cells > 0 }) {
			continue
		}
		for _, p := range append([]*profiles{im.profiles}, others...) {
			if data, err := p.read(id, uint16(min(book.Accounts-id.First(), ledger.ProfilePage))); err == nil {
				copies[ledger.ValidatorID(len(copies))] = parseCells(data)
			}
		}
		if len(copies) == 0 {
			continue
		}
		page := catchup.NewSalvage(im.Store, r.books.Roster, id, book.Profiles[id.Number]).Join(copies, slices.Collect(maps.Keys(copies))...)
		if page == nil {
			continue
		} else if err := cmp.Or(ctx.Err(), im.Keep(catchup.Keep{Pages: []*wire.Page{page}})); err != nil {
			return err
		}
	}
	return im.Flush()
}

// reopen reads the whole log, unless the only pages that lack are full founding ones, of which no block has anything.
func (im *importer) reopen(ctx context.Context) error {
	r := im.newReopening()
	maps.DeleteFunc(r.lacking, func(id wire.PageID, _ bool) bool { return catchup.FoundingPage(r.books.Roster.Genesis, id) > 0 })
	for height, g := im.blocks.nextHeld(1); g != nil && len(r.lacking) > 0 && ctx.Err() == nil; height, g = im.blocks.nextHeld(height + 1) {
		if b, err := im.Block(height); err == nil {
			r.take(b)
		}
	}
	r.finish()
	return cmp.Or(ctx.Err(), im.Err())
}
