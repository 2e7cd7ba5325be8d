package recorder

import (
	"bytes"
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/recording/v1"
	"github.com/tombola-live/tombola/api/tombola/recording/v1/recordingv1connect"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// A Peer is another recorder, from which this one copies what it lacks.
type Peer = recordingv1connect.CopyServiceClient

var _ Peer = (*Recorder)(nil)

// peersOver returns a way to call each recorder. Video does not compress, so it asks for no gzip.
func peersOver(transport *http.Transport) func(*v1.Recorder) Peer {
	client := &http.Client{Transport: transport, Timeout: 5 * time.Second}
	return func(peer *v1.Recorder) Peer {
		return recordingv1connect.NewCopyServiceClient(client, "https://"+peer.LinkAddress, connect.WithAcceptCompression("gzip", nil, nil))
	}
}

// Handler serves copies to other recorders, and passes every other caller on to the library.
func (r *Recorder) Handler(roleOf func(*http.Request) proof.Role) http.HandlerFunc {
	_, copies := recordingv1connect.NewCopyServiceHandler(r, connect.WithReadMaxBytes(4<<10))
	library := r.Library.Handler(roleOf)
	return func(w http.ResponseWriter, request *http.Request) {
		if roleOf(request) == proof.RoleRecorder {
			copies.ServeHTTP(w, request)
		} else {
			library.ServeHTTP(w, request)
		}
	}
}

// GetTip implements Peer.
func (r *Recorder) GetTip(_ context.Context, request *pb.GetTipRequest) (*pb.Copy, error) {
	channel := recording.ChannelFromProto(request.Channel)
	reply := &pb.Copy{Withdrawals: encodeWithdrawals(channel, r.pendingWithdrawals(channel))}
	if tip := r.knownTip(channel); tip.After(request.Recording, request.Pack) {
		reply.Data = tip.Encode()
	}
	return reply, nil
}

// GetPage implements Peer.
func (r *Recorder) GetPage(_ context.Context, request *pb.GetPageRequest) (*pb.Copy, error) {
	reply := new(pb.Copy)
	if tip := r.knownTip(recording.ChannelFromProto(request.Channel)); tip.Head != nil {
		reply.Data = recording.ReadChecked(r.index.path(tip.Ref.Channel, pageFile(int(request.Index))))
	}
	return reply, nil
}

// GetSegment implements Peer.
func (r *Recorder) GetSegment(_ context.Context, request *pb.GetSegmentRequest) (*pb.Copy, error) {
	from, until := recording.CursorFromProto(request.From), recording.CursorFromProto(request.Until)
	seg, blobs, err := r.readHeld(recording.ChannelFromProto(request.Channel), func(seg *segment) bool {
		return !seg.cursor().Before(from) && seg.cursor().Before(until)
	})
	if err != nil || seg == nil {
		return new(pb.Copy), err
	}
	var file bytes.Buffer
	err = encodeSegment(&file, &seg.listed, blobs)
	return &pb.Copy{Data: file.Bytes()}, err
}
