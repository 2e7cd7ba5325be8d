package ledger

import (
	"context"
	"errors"
	"sync"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// A call to add or remove a node can arrive, or still be running, after its caller has given up and asked for the opposite.
// So it names a version, as a change of settings does. The leader counts calls and not changes, since a removal of a node
// that is no member yet changes nothing.

var errMemberChangeReplaced = money.Refuse(money.Unmet, "a later command has asked otherwise for this ledger node; see `tombola ledger members`")

// A memberService adds the calls that change the members to a service.
type memberService struct {
	*service
	changes memberChanges
}

// memberChanges has the newest that this node was asked for, by the member's name. Its zero value is ready.
type memberChanges struct {
	mu     sync.Mutex
	count  uint64
	newest map[string]*memberChange
}

// A memberChange is shared by the calls that repeat it.
type memberChange struct {
	// address is empty for a removal.
	address string
	wanted  context.Context
	drop    context.CancelFunc
	calls   sync.WaitGroup
}

// join ends the calls that want something else for the member. The caller must mark its own as done.
func (c *memberChanges) join(leadership uint64, seen *uint64, m *pb.Member) (*memberChange, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if version := leadership + c.count; seen != nil && *seen != version {
		return nil, &money.Unseen{Version: version}
	}
	if c.newest == nil {
		c.newest = map[string]*memberChange{}
	}
	change := c.newest[m.Name]
	if change != nil && change.address != m.Address {
		change.drop()
		change.calls.Wait()
		change = nil
	}
	if change == nil {
		change = &memberChange{address: m.Address}
		change.wanted, change.drop = context.WithCancel(context.Background())
		c.newest[m.Name] = change
	}
	c.count++
	change.calls.Add(1)
	return change, nil
}

// changeMember is given a member without an address for a removal.
func (s *memberService) changeMember(ctx context.Context, m *pb.Member, run func(context.Context) error) (*pb.Members, error) {
	seen, _ := ctx.Value(seenKey{}).(*uint64)
	change, err := s.changes.join(s.leadershipBase+s.node.Status(moneyGroup).Term, seen, m)
	if err != nil {
		return nil, err
	}
	defer change.calls.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(change.wanted, cancel)()
	if err := run(ctx); errors.Is(err, context.Canceled) && change.wanted.Err() != nil {
		return nil, errMemberChangeReplaced
	} else if err != nil {
		return nil, err
	}
	return s.members(), nil
}
