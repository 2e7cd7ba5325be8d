package ingest

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest/sound"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// ErrStopping is what an encoder is told when its server shuts down.
var ErrStopping = fmt.Errorf("%w: it is stopping; connect to another", ErrUnavailable)

// A Server holds the broadcasts and the limits of every protocol that feeds one Pipeline.
type Server struct {
	Pipeline Pipeline
	// Memory counts all that broadcasters make the process hold.
	Memory *budget.Budget
	Limits Limits
	// Troubles has what Report was told. It may be replaced before the server is used.
	Troubles *Troubles
	// Successors, if set before the server is used, says where encoders can go when it stops.
	Successors Successors
	// Slept, if set likewise, returns for how long the process has not been running: in all, and within its last second awake.
	Slept func() (total, lately time.Duration)
	// ReportEncoders, if set likewise, takes reports to the playlist groups' leaders. Calls may overlap. Without it, no encoder is a standby.
	ReportEncoders func(context.Context, *pb.EncoderReports) (*pb.AirStatuses, error)
	// Keeper, if set likewise, takes the sources of recorded channels' segments that are not listed.
	Keeper Keeper
	// UploadFates, if set likewise, spares the Keeper the files that another try has had listed.
	UploadFates UploadFates
	// Sound, if set likewise, converts Opus, MPEG audio and AC-3 to AAC. Without it they are refused.
	Sound sound.Launcher
	// Publisher says that the server is `tombola publish`. There are thousands, so one reports an encoder that is on air less often.
	Publisher bool
	// HandedOver, if set likewise, is closed once a new process has the ports.
	HandedOver <-chan struct{}

	reporter reporter
	endings  endings
	keeping  waitingSources

	mu sync.Mutex
	// onAir has each channel's newest broadcast that is cut here.
	onAir map[string]*role
}

// NewServer returns a server that feeds p, with a memory budget of its own.
func NewServer(p Pipeline) *Server { return NewServerWithin(p, budget.New(defaultMemory)) }

// NewServerWithin returns a server that feeds p, and counts all that it holds against memory.
func NewServerWithin(p Pipeline, memory *budget.Budget) *Server {
	s := &Server{Pipeline: p, Memory: memory, Troubles: new(Troubles), onAir: map[string]*role{}}
	s.Limits.setAsideUnauthenticated(memory)
	return s
}

// putOnAir makes an encoder its channel's newest here, unless a later broadcast is. The one before is fenced.
func (s *Server) putOnAir(r *role) {
	s.mu.Lock()
	defer s.mu.Unlock()
	channel := r.encoder.channel
	if stale := s.onAir[channel]; stale == nil || stale.encoder.ctx.Err() != nil {
		s.onAir[channel] = r
	} else if stale.number() < r.number() {
		stale.refuse(stale.number(), playview.ErrFenced)
		s.onAir[channel] = r
	}
}

func (s *Server) removeFromAir(r *role) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if channel := r.encoder.channel; s.onAir[channel] == r {
		delete(s.onAir, channel)
	}
}

// onAirFor returns the role of a channel's newest broadcast that is cut here, or nil.
func (s *Server) onAirFor(channel string) *role {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.onAir[channel]
}

// StopBroadcasts stops each broadcast for whose channel cause returns an error. Its playlist stays open.
func (s *Server) StopBroadcasts(cause func(channel string) error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for channel, r := range s.onAir {
		if err := cause(channel); err != nil {
			r.encoder.stop(err)
		}
	}
}

// UntilStopped returns a context that ends with ctx, for a cause that an encoder can be told.
func UntilStopped(ctx context.Context) (_ context.Context, cancel func()) {
	inner, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	release := context.AfterFunc(ctx, func() { stop(ErrStopping) })
	return inner, func() { release(); stop(ErrStopping) }
}
