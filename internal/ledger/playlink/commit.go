package playlink

import (
	"context"
	"errors"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
)

// This file commits the commands that a ledger node makes for its own callers. While a command is on its way to the
// machine, the machine's state says nothing of what will become of it. So nothing is judged until it has been applied.

var errNotCommitted = errors.New("the playlist group has not committed the change")

// commitIfOwed returns once the command is no longer owed.
func (s *Server) commitIfOwed(ctx context.Context, cmd *pb.Command, owed func(*playlist.Machine) bool) error {
	result, err := s.commitIf(ctx, cmd, owed)
	if result != nil && s.groups[groupOf(cmd.Channel, len(s.groups))].ask(owed) {
		return errNotCommitted
	}
	return err
}

// commitIf returns a command's own result, or nil if it is not needed. After an error, it may or may not be applied.
func (s *Server) commitIf(ctx context.Context, cmd *pb.Command, needed func(*playlist.Machine) bool) (*playlist.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	g := s.groups[groupOf(cmd.Channel, len(s.groups))]
	done, err := g.awaitEarlierTry(ctx, cmd)
	if err != nil {
		return nil, err
	}
	// A replica that is behind may not know that it is needed.
	if err := s.awaitCurrent(ctx, g); err != nil || !g.ask(needed) {
		done()
		return nil, err
	}
	answer := make(chan *playlist.Result, 1)
	g.proposer.submit(caller{own: func(r *playlist.Result) { done(); answer <- r }}, cmd)
	select {
	case result := <-answer:
		if result != nil {
			return result, nil
		}
	case <-ctx.Done():
	}
	return nil, errNotCommitted
}

func (g *hosted) ask(question func(*playlist.Machine) bool) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return question(g.machine)
}

// awaitEarlierTry returns once no equal command is on its way, which may outlast its caller. The next try waits for done.
func (g *hosted) awaitEarlierTry(ctx context.Context, cmd *pb.Command) (done func(), err error) {
	key, finished := string(pbconv.Append(nil, cmd)), make(chan struct{})
	for {
		earlier, waits := g.tries.LoadOrStore(key, finished)
		if !waits {
			return func() { g.tries.Delete(key); close(finished) }, nil
		}
		select {
		case <-earlier.(chan struct{}):
		case <-ctx.Done():
			return nil, errNotCommitted
		}
	}
}

// awaitCurrent returns once a group's machine has all that was committed before the call.
func (s *Server) awaitCurrent(ctx context.Context, g *hosted) error {
	done := make(chan error, 1)
	s.node.ReadIndex(g.id, func(err error) { done <- err })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
