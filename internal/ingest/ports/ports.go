// Package ports opens and serves the ports for RTMP, RTMPS and SRT encoders.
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
)

// Config says which ports to open.
type Config struct {
	// Section is that of the settings, for errors.
	Section string
	// These are addresses. An empty one is not opened.
	RTMP, RTMPS, SRT string
	// TLS has the certificate of RTMPS, in its GetCertificate.
	TLS *tls.Config
}

// Ports are bound, and take no connection until they are served.
type Ports struct {
	rtmp []net.Listener
	srt  *srt.Listener
}

// Listen binds all the ports, or none.
func Listen(c Config) (*Ports, error) {
	p := new(Ports)
	if err := p.bind(c); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *Ports) bind(c Config) (err error) {
	if c.RTMP != "" {
		l, err := net.Listen("tcp", c.RTMP)
		if err != nil {
			return fmt.Errorf("%s.rtmp: %w", c.Section, err)
		}
		p.rtmp = append(p.rtmp, l)
	}
	if c.RTMPS != "" {
		// Encoders name no protocol, or one that an https port does not have.
		l, err := tls.Listen("tcp", c.RTMPS, &tls.Config{GetCertificate: c.TLS.GetCertificate})
		if err != nil {
			return fmt.Errorf("%s.rtmps: %w", c.Section, err)
		}
		p.rtmp = append(p.rtmp, l)
	}
	if c.SRT != "" {
		if p.srt, err = srt.Listen(c.SRT); err != nil {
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
	<-ctx.Done()
	return serving.Wait()
}

// Close releases the ports.
func (p *Ports) Close() {
	for _, l := range p.rtmp {
		_ = l.Close()
	}
	if p.srt != nil {
		p.srt.Close()
	}
}
