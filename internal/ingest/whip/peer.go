package whip

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/logging"
	"github.com/pion/rtcp"
	"github.com/pion/transport/v5/stdnet"
	"github.com/pion/webrtc/v4"

	"github.com/tombola-live/tombola/internal/ingest"
)

// This file is a session's WebRTC: ICE, DTLS and SRTP, from the library.

const (
	// lostAfter is how long a sender may take to connect, and how long it may then be silent.
	lostAfter = 5 * time.Second
	// A packet has at most packetBytes. queuedArrivals wait for the broadcast, beside the library's own buffer.
	packetBytes, queuedArrivals = 1500, 256
)

var errLost = fmt.Errorf("the sender's connection fell silent for %s; check that its UDP reaches the address in the answer", lostAfter)

// quiet keeps the library out of the log. What concerns a broadcast is logged as its cause.
var quiet = &logging.DefaultLoggerFactory{Writer: io.Discard, DefaultLogLevel: logging.LogLevelDisabled}

// settingsFor has sessions only answer, at one port. So they need no STUN server, and no list of the machine's interfaces.
func settingsFor(port ice.UDPMux) (settings webrtc.SettingEngine) {
	settings.LoggerFactory = quiet
	settings.SetLite(true)
	settings.SetICEUDPMux(port)
	settings.SetNet(new(stdnet.Net))
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4, webrtc.NetworkTypeUDP6})
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetICETimeouts(lostAfter/2, lostAfter/2, time.Second)
	settings.SetSRTPReplayProtectionWindow(maxHeld) // A packet that is sent again is that late.
	settings.SetReceiveMTU(packetBytes)
	return settings
}

// A peer is one sender's connection.
type peer struct {
	*webrtc.PeerConnection
	arrivals chan arrival
	heard    *whileHeard
}

// newPeer calls end when the connection is over. Its tracks are read until ctx ends.
func newPeer(ctx context.Context, settings webrtc.SettingEngine, o offer, end func(cause error)) (*peer, error) {
	engine, interceptors := new(webrtc.MediaEngine), new(interceptor.Registry)
	heard := new(whileHeard)
	interceptors.Add(heard)
	var err error
	for _, codec := range o.video {
		err = errors.Join(err, engine.RegisterCodec(codec, webrtc.RTPCodecTypeVideo))
	}
	for _, codec := range o.audio {
		err = errors.Join(err, engine.RegisterCodec(codec, webrtc.RTPCodecTypeAudio))
	}
	engine.RegisterFeedback(webrtc.RTCPFeedback{Type: "nack"}, webrtc.RTPCodecTypeVideo)
	engine.RegisterFeedback(webrtc.RTCPFeedback{Type: "nack", Parameter: "pli"}, webrtc.RTPCodecTypeVideo)
	// By these two, a browser fits its bitrate to its link.
	if err := errors.Join(err, webrtc.ConfigureRTCPReports(interceptors), webrtc.ConfigureTWCCSender(engine, interceptors)); err != nil {
		return nil, err
	}
	api := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithMediaEngine(engine), webrtc.WithInterceptorRegistry(interceptors))
	connection, err := api.NewPeerConnection(webrtc.Configuration{})
	if err != nil {
		return nil, err
	}
	p := &peer{connection, make(chan arrival, queuedArrivals), heard}
	p.OnTrack(func(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
		go p.readReports(ctx, track, receiver)
		p.readPackets(ctx, track)
	})
	p.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		switch state {
		case webrtc.PeerConnectionStateFailed:
			end(errLost)
		case webrtc.PeerConnectionStateClosed:
			end(ingest.ErrFinished) // Only a sender that closes by choice says so.
		default:
		}
	})
	return p, nil
}

// answer fails if the offer lacks something that WebRTC needs.
func (p *peer) answer(ctx context.Context, o offer) ([]byte, error) {
	if err := p.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: o.text}); err != nil {
		return nil, err
	}
	answer, err := p.CreateAnswer(nil)
	if err != nil {
		return nil, err
	}
	gathered := webrtc.GatheringCompletePromise(p.PeerConnection)
	if err := p.SetLocalDescription(answer); err != nil {
		return nil, err
	}
	select {
	case <-gathered:
		return withWishes(p.LocalDescription())
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (p *peer) deliver(ctx context.Context, a arrival) {
	p.heard.note()
	select {
	case p.arrivals <- a:
	case <-ctx.Done():
	}
}

// isOver tells the end of a track from one packet that cannot be read.
func isOver(ctx context.Context, err error) bool {
	return ctx.Err() != nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrClosedPipe)
}

func (p *peer) readPackets(ctx context.Context, track *webrtc.TrackRemote) {
	for video := track.Kind() == webrtc.RTPCodecTypeVideo; ; {
		packet, _, err := track.ReadRTP()
		if isOver(ctx, err) {
			return
		} else if err == nil {
			p.deliver(ctx, arrival{video: video, at: time.Now(), packet: packet})
		}
	}
}

func (p *peer) readReports(ctx context.Context, track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
	for video := track.Kind() == webrtc.RTPCodecTypeVideo; ; {
		packets, _, err := receiver.ReadRTCP()
		if isOver(ctx, err) {
			return
		}
		for _, packet := range packets {
			if report, ok := packet.(*rtcp.SenderReport); ok && report.SSRC == uint32(track.SSRC()) {
				p.deliver(ctx, arrival{video: video, at: time.Now(), report: report})
			}
		}
	}
}
