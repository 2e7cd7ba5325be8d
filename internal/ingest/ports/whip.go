package ports

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"

	"github.com/tombola-live/tombola/internal/ingest/whip"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

// whipConnections bounds those that bring offers. A session needs none once it has its answer.
const whipConnections = 512

// WHIP says where offers and media come. An empty address opens nothing.
type WHIP struct {
	// Address is for both TCP and UDP. With TLS, offers come by HTTPS.
	Address string
	TLS     *tls.Config
	// Media has the addresses at which senders reach the UDP port.
	Media []netip.AddrPort
	// Sessions answer at the URLs of this process's, and pass on requests for others'.
	Sessions *whip.SessionURLs
	// Pages are served beside the endpoint.
	Pages http.Handler
}

func (p *Ports) listenForOffers(listen func(address string) (net.Listener, error)) error {
	if c := &p.config; c.WHIP.Address != "" {
		l, err := listen(c.WHIP.Address)
		if err != nil {
			return fmt.Errorf("%s.whip: %w", c.Section, err)
		}
		p.offers = connlimit.New("whip", whipConnections).Listener(c.Balancers.Listener(l), c.WHIP.TLS)
	}
	return nil
}

// ListenWHIP binds the port for WHIP's media, if there is one. succeeds says that a predecessor may have it.
func (p *Ports) ListenWHIP(succeeds bool) (err error) {
	if c := &p.config; c.WHIP.Address != "" {
		if p.media, err = whip.Listen(c.WHIP.Address, c.WHIP.Media, succeeds); err != nil {
			return fmt.Errorf("%s.whip: %w", c.Section, err)
		}
	}
	return nil
}

// PrepareHandOver is a handover.Prepare, for both ports of UDP.
func (p *Ports) PrepareHandOver() (state string, finish func(taken bool), err error) {
	finishWHIP, finishSRT := func(bool) {}, func(bool) {}
	if p.media != nil {
		if finishWHIP, err = p.media.PrepareHandOver(); err != nil {
			return "", nil, err
		}
	}
	if p.srt != nil {
		if state, finishSRT, err = p.srt.PrepareHandOver(); err != nil {
			finishWHIP(false)
			return "", nil, err
		}
	}
	return state, func(taken bool) { finishSRT(taken); finishWHIP(taken) }, nil
}
