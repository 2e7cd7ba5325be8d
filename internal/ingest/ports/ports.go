// Package ports opens and serves the ports for RTMP, RTMPS, SRT and WHIP encoders.
package ports

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/ingest/whip"
	"github.com/tombola-live/tombola/internal/transport/proxies"
)

// Config says which ports to open.
type Config struct {
	// Section is that of the settings, for errors.
	Section string
	// These are addresses. An empty one is not opened.
	RTMP, RTMPS, SRT string
	// TLS has the certificate of RTMPS, in its GetCertificate.
	TLS *tls.Config
	// Balancers begin each connection to RTMP, RTMPS and WHIP with a PROXY header.
	Balancers proxies.List
	WHIP      WHIP
}

// Ports are bound, and take no connection until they are served.
type Ports struct {
	config Config
	rtmp   []net.Listener
	srt    *srt.Listener
	offers net.Listener
	media  *whip.Port
}

// Listen binds all the ports, or none.
func Listen(c Config) (*Ports, error) {
	p, err := ListenTCP(c, func(address string) (net.Listener, error) { return net.Listen("tcp", address) })
	if err != nil {
		return nil, err
	}
	if err := p.ListenSRT(""); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// ListenTCP opens the ports for RTMP, RTMPS and WHIP's offers with listen, or none. Call ListenSRT and ListenWHIP for the rest.
func ListenTCP(c Config, listen func(address string) (net.Listener, error)) (*Ports, error) {
	p := &Ports{config: c}
	if err := p.listenTCP(listen); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *Ports) listenTCP(listen func(address string) (net.Listener, error)) error {
	c := &p.config
	if c.RTMP != "" {
		l, err := listen(c.RTMP)
		if err != nil {
			return fmt.Errorf("%s.rtmp: %w", c.Section, err)
		}
		p.rtmp = append(p.rtmp, c.Balancers.Listener(l))
	}
	if c.RTMPS != "" {
		l, err := listen(c.RTMPS)
		if err != nil {
			return fmt.Errorf("%s.rtmps: %w", c.Section, err)
		}
		// Encoders name no protocol, or one that an https port does not have.
		p.rtmp = append(p.rtmp, tls.NewListener(c.Balancers.Listener(l), &tls.Config{GetCertificate: c.TLS.GetCertificate}))
	}
	return p.listenForOffers(listen)
}

// ListenSRT binds the port for SRT, if there is one. The state is from a predecessor, or is empty.
func (p *Ports) ListenSRT(state string) (err error) {
	if c := &p.config; c.SRT != "" {
		if p.srt, err = srt.ListenAfter(c.SRT, state); err != nil {
			return fmt.Errorf("%s.srt: %w", c.Section, err)
		}
	}
	return nil
}

// Serve takes broadcasts until ctx ends or a port fails. It returns once the segments in hand are decided.
func (p *Ports) Serve(ctx context.Context, s *ingest.Server) error {
	serving, ctx := errgroup.WithContext(ctx)
	for _, l := range p.rtmp {
		serving.Go(func() error { return rtmp.Serve(ctx, s, l) })
	}
	if p.srt != nil {
		serving.Go(func() error { return srt.Serve(ctx, s, p.srt) })
	}
	if p.media != nil {
		serving.Go(func() error {
			return whip.Serve(ctx, s, p.offers, p.media, p.config.WHIP.Sessions, p.config.WHIP.Pages)
		})
	}
	<-ctx.Done()
	return serving.Wait()
}

// Drain takes no new encoder, and keeps those that Serve has. RTMP's ports close, so that a caller tries its next address at once.
func (p *Ports) Drain(s *ingest.Server) {
	s.Limits.Drain()
	for _, l := range p.rtmp {
		_ = l.Close()
	}
}

// Close releases the ports.
func (p *Ports) Close() {
	for _, l := range p.rtmp {
		_ = l.Close()
	}
	if p.srt != nil {
		p.srt.Close()
	}
	if p.offers != nil {
		_ = p.offers.Close()
	}
	if p.media != nil {
		_ = p.media.Close()
	}
}
