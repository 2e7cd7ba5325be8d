package rtmp

import (
	"context"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// canReconnect is the bit of capsEx for Enhanced RTMP's reconnect request.
	canReconnect = 1
	// reconnectWithin allows for an encoder that waits for its next keyframe.
	reconnectWithin = 4 * time.Second
)

// A caller is what an encoder said of itself when it connected.
type caller struct {
	// ffmpeg never waits for an acknowledgement.
	ffmpeg     bool
	app, tcURL string
	reconnects bool
	// secure says that it came by TLS to this gateway itself.
	secure bool
	// dialled is the address at which its connection came.
	dialled string
}

// whileWelcome returns the context of an encoder's broadcast. When ctx ends, an encoder that can reconnect
// is asked to, and its frames are taken until it has gone or its time is up.
func whileWelcome(ctx context.Context, s *ingest.Server, encoder *Conn, channel string) (_ context.Context, cancel func()) {
	if !encoder.caller.reconnects || s.Successors == nil {
		return ctx, func() {}
	}
	welcome, end := context.WithCancelCause(context.WithoutCancel(ctx))
	release := context.AfterFunc(ctx, func() {
		defer end(context.Cause(ctx))
		if request := encoder.caller.reconnectRequest(s.Successors.Of(welcome, channel)); request != nil {
			encoder.request.Store(&request)
			pace.Sleep(welcome, reconnectWithin)
		}
	})
	return welcome, func() { release(); end(ingest.ErrStopping) }
}

// reconnectRequest returns nil if the encoder has nowhere to go.
func (c caller) reconnectRequest(next ingest.Successor) amf0.Object {
	to := c.destination(next)
	if next.URL == "" || to.Host == "" {
		return nil
	}
	return reconnectTo(to, ingest.ErrStopping.Error())
}

// reconnectTo always names the URL, though Enhanced RTMP lets it be left out.
func reconnectTo(to *url.URL, cause string) amf0.Object {
	return append(status("status", "NetConnection.Connect.ReconnectRequest", cause), amf0.ObjectEntry{Key: "tcUrl", Value: to.String()})
}

// askToRedial asks an encoder that can reconnect to dial its own URL again, unless the new process has given up that port.
func (c *Conn) askToRedial() {
	if !c.caller.reconnects {
		return
	}
	if probe, err := net.DialTimeout("tcp", c.caller.dialled, time.Second); err == nil {
		probe.Close()
		c.request.Store(new(reconnectTo(c.caller.ownURL(c.caller.dialled), "the server is being replaced; connect again")))
	}
}

// ownURL is the one that the encoder dialled. If it did not say, the host stands in.
func (c caller) ownURL(host string) *url.URL {
	to, err := url.Parse(c.tcURL)
	if err != nil || to.Host == "" {
		to = &url.URL{Host: host, Path: "/" + c.app}
	}
	secure := c.secure || to.Scheme == "rtmps" // Its key must not travel in the clear.
	if to.Scheme = "rtmp"; secure {
		to.Scheme = "rtmps"
	}
	return to
}

// destination is never the name that the encoder dialled, unless all gateways share that: an address or an alias would lead back here.
func (c caller) destination(next ingest.Successor) *url.URL {
	to := c.ownURL(next.OwnHost)
	switch {
	case next.SharedHost != "" && !strings.EqualFold(to.Hostname(), next.OwnHost):
		// It may have come through a balancer, and be unable to reach a gateway by its own name.
		to.Host = strings.TrimSuffix(net.JoinHostPort(next.SharedHost, to.Port()), ":")
	case to.Scheme == "rtmps":
		to.Host = next.RTMPS
	default:
		to.Host = next.RTMP
	}
	return to
}

// sendRequest sends a reconnect request that waits, if any.
func (c *Conn) sendRequest() {
	if request := c.request.Load(); request != nil && !c.leaving {
		c.leaving = true
		_ = c.command("onStatus", 0, 0, nil, *request) // A broken connection shows when it is read.
	}
}
