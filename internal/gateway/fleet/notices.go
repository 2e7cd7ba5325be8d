package fleet

import (
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// A referee's only gateway may reach nothing but workers. So a gateway that cannot read the ledger gives its unfiled
// verdicts to all of its workers, and one honest worker that reaches another gateway is enough for a ban.

const (
	// Notices go out after each noticeEvery in which the ledger was not read.
	noticeEvery = time.Second
	// maxNotices is how many one worker is given at a time.
	maxNotices = 32
)

// sendNotices runs until ctx ends.
func (f *Fleet) sendNotices(ctx context.Context) {
	for ctx.Err() == nil {
		wait, cancel := context.WithTimeout(ctx, noticeEvery)
		read := f.config.Registry.AwaitRead(wait)
		cancel()
		if read {
			continue
		}
		for _, verdict := range f.UnfiledVerdicts(maxNotices) {
			f.sendNotice(verdict)
		}
	}
}

func (f *Fleet) sendNotice(verdict *work.Verdict) {
	notice := &work.BanNotice{Verdict: *verdict, Gateway: *f.config.Incarnation.Certificate}
	f.config.Incarnation.Sign(f.config.Network, notice)
	f.post(func() {
		for _, l := range f.links {
			if l.carriesNotices() {
				l.Queue(scheduler.Send{Kind: work.KindBanNotice, Head: notice})
			}
		}
	})
}

// RelayVerdicts serves a referee whose key this gateway cannot judge, for a few seconds or until it can. A hearing may outlast the lease
// that it began under. The referee is given nothing, and its verdicts are only passed on, to gateways that know whether it is revoked.
func (f *Fleet) RelayVerdicts(conn *transport.Conn) error {
	defer time.AfterFunc(helloTimeout, conn.Close).Stop()
	for relayed := 0; relayed < maxNotices && !f.config.Registry.KnowsRevocations(); {
		frame, err := conn.Next()
		if err != nil {
			return err
		}
		switch verdict := new(work.Verdict); frame.Kind {
		case work.KindHello: // It answers with the verdicts that the ledger lacks.
			_ = conn.Send(work.KindWelcome, &work.Welcome{Incarnation: *f.config.Incarnation.Certificate})
		case work.KindVerdict:
			if frame.Decode(verdict) != nil || verdict.Referee.Name != conn.Peer().Name {
				return errors.New("the verdict is not this referee's")
			}
			f.sendNotice(verdict)
			relayed++
		}
	}
	return nil
}

// carriesNotices is false for the older protocol, which has no parts either.
func (l *link) carriesNotices() bool { return l.makesParts }

// receiveNotice verifies only what is news. So each verification either adds a true verdict or ends the link.
func (l *link) receiveNotice(ctx context.Context, frame transport.Frame) error {
	f, notice := l.fleet, new(work.BanNotice)
	if err := frame.Decode(notice); err != nil {
		return err
	}
	if !f.isNews(&notice.Verdict) || f.config.Registry.Revoked(proof.RoleGateway, notice.Gateway.Name) {
		return nil
	}
	if !notice.Authentic(f.config.Network) {
		return errors.New("no gateway has signed its notice of a ban")
	}
	f.TakeVerdict(ctx, &notice.Verdict)
	return nil
}
