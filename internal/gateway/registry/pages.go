package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// pageBytes come within readTimeout at 4 Mbit/s.
const pageBytes = 1 << 20

var errMorePages = errors.New("the ledger has more pages")

// pages gathers the responses of one read. They outlast a failed call, so a gateway that is far behind always gains.
type pages struct {
	// changes has all that came so far, in order, and the rest of the last response.
	changes      *v1.SyncResponse
	channelBytes int
	// leftOut says that the shelf has started over, and tooLarge that the ledger is being asked to have it do so.
	leftOut, tooLarge bool
}

// readPage returns the changes of all pages with the last, and errMorePages before.
func (d *Registry) readPage(ctx context.Context) (_ *v1.SyncResponse, leftOut bool, _ error) {
	p := &d.pages
	if d.request.Page == nil && !p.leftOut && !p.tooLarge {
		d.request.Channels, d.request.MaxChannels = d.channels.unanswered(), uint32(d.channels.most)
	}
	page, err := d.ledger.Sync(ctx, &d.request)
	if err != nil {
		return nil, false, fmt.Errorf("read the ledger: %w", err)
	}
	p.add(page)
	d.request.Page = page.GetNextPage()
	switch {
	case page.GetChannelsLeftOut() && !p.leftOut:
		p.leftOut, d.request.Channels = true, append(d.channels.startOver(), d.channels.unanswered()...)
		if len(d.request.Channels)+len(d.request.ImportedKeyHashes) > 0 {
			*p, d.request.Page = pages{leftOut: true}, nil
			return nil, false, errMorePages
		}
	case d.request.Page != nil && p.channelBytes > d.channels.room && !p.leftOut && !p.tooLarge:
		*p, d.request.Page, d.request.MaxChannels = pages{tooLarge: true}, nil, 1
		return nil, false, errMorePages
	}
	if d.request.Page != nil {
		return nil, false, errMorePages
	}
	defer func() { *p = pages{} }()
	return p.changes, p.leftOut, nil
}

func (p *pages) add(page *v1.SyncResponse) {
	earlier := p.changes
	if p.changes = page; page.GetChannelsLeftOut() {
		p.channelBytes = 0
	}
	for _, c := range page.GetChannels() {
		p.channelBytes += bytesOf(c)
	}
	if earlier == nil {
		return
	}
	if !page.GetChannelsLeftOut() {
		page.Channels = append(earlier.Channels, page.Channels...)
	}
	page.Accounts, page.Workers = append(earlier.Accounts, page.Accounts...), append(earlier.Workers, page.Workers...)
	page.Gateways, page.Engines = append(earlier.Gateways, page.Gateways...), append(earlier.Engines, page.Engines...)
	page.Cells, page.Revoked = append(earlier.Cells, page.Cells...), append(earlier.Revoked, page.Revoked...)
	page.Convictions, page.Witnesses = append(earlier.Convictions, page.Convictions...), cmp.Or(page.Witnesses, earlier.Witnesses)
}
