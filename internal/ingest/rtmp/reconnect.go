package rtmp

import (
	"context"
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

// reconnectRequest returns nil if the encoder has nowhere to go. One that came by a name that all gateways share is sent to that name again.
func (c caller) reconnectRequest(next ingest.Successor) amf0.Object {
	request := status("status", "NetConnection.Connect.ReconnectRequest", ingest.ErrStopping.Error())
	to, err := url.Parse(c.tcURL)
	switch {
	case next.URL == "":
		return nil
	case err != nil || !strings.EqualFold(to.Hostname(), next.OwnHost):
		return request
	case c.secure || to.Scheme == "rtmps": // Its key must not travel in the clear.
		to.Scheme, to.Host = "rtmps", next.RTMPS
	default:
		to.Scheme, to.Host = "rtmp", next.RTMP
	}
	if to.Host == "" {
		return nil
	}
	return append(request, amf0.ObjectEntry{Key: "tcUrl", Value: to.String()})
}

// sendRequest sends a reconnect request that waits, if any.
func (c *Conn) sendRequest() {
	if request := c.request.Load(); request != nil && !c.leaving {
		c.leaving = true
		_ = c.command("onStatus", 0, 0, nil, *request) // A broken connection shows when it is read.
	}
}
