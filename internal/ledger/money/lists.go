package money

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
)

const (
	// listPageBytes ends a page before its limit, since an owner can make a record large.
	listPageBytes = 2 << 20
	// maxUnpagedBytes is for a request with no limit, whose caller would take a first page for the whole list.
	maxUnpagedBytes = 32 << 20
	// maxSkipped ends a page that finds little, so that no change waits long for the lock.
	maxSkipped = 10_000
)

var errUnpaged = Refuse(Invalid, "the whole list has over %d MB; give a limit, and ask for each next page", maxUnpagedBytes>>20)

type namedRecord interface {
	proto.Message
	GetName() string
}

// namesAfter yields those that follow a cursor, in order.
func namesAfter(names *btree.Set[string], after string) iter.Seq[string] {
	return func(yield func(string) bool) {
		names.Ascend(after, func(name string) bool { return name == after || yield(name) })
	}
}

// A paging says where a page must end.
type paging struct {
	limit uint32
	// mayBeEmpty says that the caller asks for the next page even then.
	mayBeEmpty bool
	// mayBeRefused is false while commands of the last release are in use, which page only if told to.
	mayBeRefused bool
}

// page returns the first records of these names, and the cursor of the next page if there is one. A name that is not listed is skipped.
func page[R namedRecord](names iter.Seq[string], p paging, listed func(name string) (R, bool)) (records []R, next string, _ error) {
	bytes, skipped := 0, 0
	for name := range names {
		record, ok := listed(name)
		switch {
		case !ok:
			if skipped++; p.mayBeEmpty && skipped == maxSkipped {
				return records, name, nil
			}
		case p.limit > 0 && (len(records) == int(p.limit) || bytes >= listPageBytes):
			return records, records[len(records)-1].GetName(), nil
		case p.mayBeRefused && bytes > maxUnpagedBytes:
			return nil, "", errUnpaged
		default:
			records, bytes = append(records, record), bytes+proto.Size(record)
		}
	}
	return records, "", nil
}

// sortedAfter yields some names as namesAfter does.
func sortedAfter(names iter.Seq[string], after string) iter.Seq[string] {
	return slices.Values(slices.DeleteFunc(slices.Sorted(names), func(name string) bool { return name <= after }))
}

// Accounts returns a page of those that are not deleted.
func (m *Machine) Accounts(r *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	return read(m, func() (reply *pb.ListAccountsResponse, err error) {
		p := paging{limit: r.Limit, mayBeRefused: m.format >= version.V9}
		reply = &pb.ListAccountsResponse{}
		reply.Accounts, reply.Next, err = page(namesAfter(&m.catalog.accountNames, r.After), p, func(name string) (*pb.Account, bool) {
			a := m.catalog.accounts[name]
			return a.Account, !a.Deleted
		})
		return reply, err
	})
}

// Channels answers an account's owner or the admin. It leaves what the playlist groups know for the caller to fill in.
func (m *Machine) Channels(caller *moneyv1.Caller, r *pb.ListChannelsRequest) (*pb.ListChannelsResponse, error) {
	return m.channels(caller, r, func(all *btree.Set[string]) iter.Seq[string] { return namesAfter(all, r.After) })
}

// ChannelsAmong is Channels, but lists only those that have these names.
func (m *Machine) ChannelsAmong(names iter.Seq[string], caller *moneyv1.Caller, r *pb.ListChannelsRequest) (*pb.ListChannelsResponse, error) {
	sorted := sortedAfter(names, r.After)
	return m.channels(caller, r, func(*btree.Set[string]) iter.Seq[string] { return sorted })
}

// channels lets choose pick from the names that the request covers.
func (m *Machine) channels(caller *moneyv1.Caller, r *pb.ListChannelsRequest, choose func(*btree.Set[string]) iter.Seq[string]) (*pb.ListChannelsResponse, error) {
	var (
		channels   []*pb.Channel // Their records never change, so they need no copy.
		activities []*pb.Activity
	)
	reply, err := read(m, func() (*pb.ListChannelsResponse, error) {
		names, err := m.catalog.channelNamesFor(caller, r)
		if err != nil {
			return nil, err
		}
		reply := &pb.ListChannelsResponse{
			Gateways: m.membership.gatewaysNamed(m.membership.present), Ingests: slices.DeleteFunc(m.membership.listedIngests(), (*pb.Ingest).GetDraining),
		}
		p := paging{limit: r.Limit, mayBeEmpty: r.OnlySuspended, mayBeRefused: m.format >= version.V9}
		channels, reply.Next, err = page(choose(names), p, func(name string) (*pb.Channel, bool) {
			c := m.catalog.channels[name]
			if c == nil || r.OnlySuspended && !c.Suspended && !m.catalog.accounts[c.Account].Suspended {
				return nil, false
			}
			return c, names.Contains(name) && (!c.Deleted || r.Usage)
		})
		for _, c := range channels {
			activities = append(activities, &pb.Activity{AccountSuspended: m.catalog.accounts[c.Account].Suspended})
		}
		return reply, err
	})
	if err == nil {
		reply.Channels, reply.Activities = channels, activities
	}
	return reply, err
}

func (s *catalog) channelNamesFor(caller *moneyv1.Caller, r *pb.ListChannelsRequest) (*btree.Set[string], error) {
	switch c := s.channels[r.Name]; {
	case r.Name == "" && r.Account == "" && caller.GetAdmin():
		return &s.channelNames, nil
	case r.Name == "" && r.Account == "":
		return nil, Refuse(Denied, "only the admin may list every account's channels; name an account")
	case r.Name == "":
		a, err := s.accountFor(caller, r.Account, ownerOrAdmin)
		if err != nil {
			return nil, err
		}
		return &a.channelNames, nil
	case c == nil, c.Deleted && !r.Usage, r.Account != "" && r.Account != c.Account:
		return nil, errNoChannel(r.Name)
	default:
		one := new(btree.Set[string])
		one.Insert(c.Name)
		_, err := s.accountFor(caller, c.Account, ownerOrAdmin)
		return one, err
	}
}
