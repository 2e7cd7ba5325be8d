package srt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/tombola-live/tombola/internal/ingest"
)

// This file reads a caller's handshake, and says why it is rejected. That is the only place where SRT can carry a cause.

const oldLibrary = "its SRT library is older than 1.4.1; update the encoder, or send by RTMP"

var (
	errMode       = fmt.Errorf("%w request: SRT is for broadcasts only; set m=publish in the stream id, or watch by HLS", ingest.ErrMalformed)
	errPacketSize = fmt.Errorf("%w request: its SRT has an mss under %d", ingest.ErrMalformed, gosrt.MIN_MSS_SIZE)
	errVersion    = fmt.Errorf("%w request: %s", ingest.ErrMalformed, oldLibrary)
	errSameMedia  = errors.New("its last two connections were dropped for this")
)

// rejection returns the code for a cause. SRT's access control codes are 1000 plus an HTTP status. The wire adds 1000, which gosrt leaves to us.
func rejection(cause error) gosrt.RejectionReason {
	const badMode, unsupportedMedia = 405, 415
	status := ingest.Status(cause)
	switch {
	case errors.Is(cause, errVersion):
		return gosrt.REJ_VERSION
	case errors.Is(cause, errWrongPassphrase):
		return gosrt.REJ_BADSECRET
	case errors.Is(cause, errMode):
		status = badMode
	case errors.Is(cause, errSameMedia):
		status = unsupportedMedia
	}
	return gosrt.RejectionReason(2000 + status)
}

// playerPrefix starts the stream id of a player, as other servers spell it.
var playerPrefix = regexp.MustCompile(`^(read:|request:|play[:/])`)

// A streamID is what a caller says that it wants.
type streamID struct {
	// key is the stream key, if there is one. channel is the name that an encrypted caller gives in its place.
	key, channel string
	backup       bool
}

// parseStreamID finds the key anywhere in an id, or in any field of SRT's access control syntax.
// It refuses any mode but publish. That syntax takes a missing mode for a player's, but encoders often leave it out.
func parseStreamID(id string) (streamID, error) {
	// ffmpeg before 5.1 does not undo the escapes of a URL.
	if plain, err := url.PathUnescape(id); err == nil {
		id = plain
	}
	text, structured := strings.CutPrefix(id, "#!::")
	if !structured && playerPrefix.MatchString(id) {
		return streamID{}, errMode
	}
	fields := map[string]string{}
	for field := range strings.SplitSeq(text, ",") {
		name, value, valued := strings.Cut(field, "=")
		if valued && name == "m" && value != "publish" {
			return streamID{}, errMode
		}
		fields[name] = cmp.Or(fields[name], value)
	}
	resource := text
	if structured {
		resource = cmp.Or(fields["r"], fields["u"], fields["s"], fields["h"])
	}
	path, _, _ := strings.Cut(resource, "?")
	path = strings.TrimRight(path, "/ ")
	name := path[strings.LastIndexAny(path, "/:")+1:]
	return streamID{key: ingest.KeyIn(fields["r"] + "?" + text), channel: cmp.Or(ingest.ChannelOf(name), name), backup: ingest.IsBackup(text)}, nil
}

// relapses counts each channel's connections in a row that were dropped for the same fault in their media.
// An encoder that reconnects by itself would otherwise go on for ever, and never show its user a cause.
type relapses struct {
	mu   sync.Mutex
	last map[string]relapse
}

type relapse struct {
	cause error
	count int
	at    time.Time
}

// relapseWindow is longer than encoders wait to reconnect.
const relapseWindow = 15 * time.Second

// note takes the end of a connection.
func (r *relapses) note(channel string, cause error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.last[channel]
	if delete(r.last, channel); !errors.Is(cause, ingest.ErrMalformed) || errors.Is(cause, ingest.ErrNoMedia) {
		return
	}
	if last.cause == nil || last.cause.Error() != cause.Error() {
		last.count = 0
	}
	r.last[channel] = relapse{cause, last.count + 1, time.Now()}
}

// refusal rejects one handshake after two such connections. The next is let in, since the encoder may have been put right.
func (r *relapses) refusal(channel string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.last[channel]
	if last.count < 2 {
		return nil
	}
	if delete(r.last, channel); time.Since(last.at) > relapseWindow {
		return nil
	}
	return fmt.Errorf("%w; %w", last.cause, errSameMedia)
}

// libraryCauses translates the starts of the errors for which gosrt rejects a handshake by itself.
var libraryCauses = map[string]string{
	"peer version insufficient":  oldLibrary,
	"not all required flags":     "its SRT has tlpktdrop, nakreport or tsbpd turned off; leave them on, with transtype=live",
	"only live":                  "its SRT is in file mode; set transtype=live",
	"MTU is too big":             "its SRT has an mss over 1500",
	"only HSv4 and HSv5 are sup": "its SRT handshake is of an unknown version",
}

// A handshake is gosrt's description of one, which has what its ConnRequest does not show.
type handshake string

// The stream id comes after the other two, so it cannot pass for them.
var (
	packetSizeLine = regexp.MustCompile(`maxTransmissionUnitSize: (0x[0-9a-f]+)`)
	saltLine       = regexp.MustCompile(`salt: 0x[0-9a-f]{16}([0-9a-f]{16})`)
	streamIDLine   = regexp.MustCompile(`streamId : (.*)`)
)

func (h handshake) find(line *regexp.Regexp) string {
	if match := line.FindStringSubmatch(string(h)); match != nil {
		return match[1]
	}
	return ""
}

func (h handshake) number(line *regexp.Regexp) uint64 {
	n, _ := strconv.ParseUint(strings.TrimPrefix(h.find(line), "0x"), 16, 64)
	return n
}

// session tells an encrypted connection from a recording of another. A listener gives a caller no challenge, so a copy of a
// handshake shows the passphrase as well as the first did, and the packets that followed it decrypt again.
// An encoder draws a new salt for each connection. Its second half is bound to the passphrase, so a copy must keep that.
func (h handshake) session() uint64 { return h.number(saltLine) }

// checkSize refuses a packet size that has no room for the headers. gosrt would let it wrap, and allocate 4 GiB.
func (h handshake) checkSize() error {
	if h.number(packetSizeLine) < gosrt.MIN_MSS_SIZE {
		return errPacketSize
	}
	return nil
}

// A rejected is a handshake that gosrt has turned down, and shown only to its logger.
type rejected struct{ streamID, cause string }

// overhear takes gosrt's log of handshakes. Those that it receives all come from the goroutine that accepts.
func (g *eavesdropper) overhear(topic string, message func() string) {
	switch topic {
	case "handshake:recv:cif":
		g.handshake = message
	case "handshake:recv:dump":
		g.replies.repeat(message)
	case "handshake:send:dump":
		g.replies.keep(message)
	case "handshake:recv:error":
		text := message()
		for start, cause := range libraryCauses {
			if !strings.HasPrefix(text, start) {
				continue
			}
			select {
			case g.rejections <- rejected{handshake(g.handshake()).find(streamIDLine), cause}:
			default: // Strangers can send these as fast as they like.
			}
		}
	}
}

// reportRejections has those handshakes reported, under their channels if they had a key, until ctx ends.
func (g *eavesdropper) reportRejections(ctx context.Context, s *ingest.Server) {
	for {
		select {
		case <-ctx.Done():
			return
		case rejected := <-g.rejections:
			r := ingest.Request{Protocol: ingest.ProtocolSRT, Remote: "unknown"}
			id, _ := parseStreamID(rejected.streamID)
			r.StreamKey = id.key
			r.Channel, _ = s.Pipeline.Authorize(ctx, r)
			s.TurnAway(r, fmt.Errorf("%w request: %s", ingest.ErrMalformed, rejected.cause))
		}
	}
}
