package money

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// listPageBytes ends a page before its limit, since an owner can make a record large.
const listPageBytes = 2 << 20

type namedRecord interface {
	proto.Message
	GetName() string
}

// page returns the first records by name after a cursor, and the cursor of the next page if there is one.
func page[R namedRecord](records []R, after string, limit uint32) (_ []R, next string) {
	records = slices.DeleteFunc(records, func(r R) bool { return r.GetName() <= after })
	slices.SortFunc(records, func(a, b R) int { return cmp.Compare(a.GetName(), b.GetName()) })
	for i, bytes := 0, 0; limit > 0 && i < len(records); i++ {
		if i == int(limit) || bytes >= listPageBytes {
			return records[:i], records[i-1].GetName()
		}
		bytes += proto.Size(records[i])
	}
	return records, ""
}

// Accounts returns a page of those that are not deleted.
func (m *Machine) Accounts(r *pb.ListAccountsRequest) (*pb.ListAccountsResponse, error) {
	return read(m, func() (*pb.ListAccountsResponse, error) {
		reply := &pb.ListAccountsResponse{}
		for _, a := range m.catalog.accounts {
			if !a.Deleted {
				reply.Accounts = append(reply.Accounts, a.Account)
			}
		}
		reply.Accounts, reply.Next = page(reply.Accounts, r.After, r.Limit)
		return reply, nil
	})
}

// Channels answers an account's owner or the admin. It leaves what the playlist groups know for the caller to fill in.
// Changes do not wait while the channels are put in order.
func (m *Machine) Channels(caller *moneyv1.Caller, r *pb.ListChannelsRequest) (*pb.ListChannelsResponse, error) {
	var channels []*pb.Channel
	reply, err := read(m, func() (_ *pb.ListChannelsResponse, err error) {
		channels, err = m.catalog.channelsFor(caller, r)
		ingests := slices.DeleteFunc(m.membership.listedIngests(), (*pb.Ingest).GetDraining)
		return &pb.ListChannelsResponse{Gateways: m.membership.gatewaysNamed(m.membership.present), Ingests: ingests}, err
	})
	if err != nil {
		return nil, err
	}
	if !r.Usage {
		channels = slices.DeleteFunc(channels, (*pb.Channel).GetDeleted)
	}
	reply.Channels, reply.Next = page(channels, r.After, r.Limit)
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, c := range reply.Channels {
		reply.Activities = append(reply.Activities, &pb.Activity{AccountSuspended: m.catalog.accounts[c.Account].Suspended})
	}
	return reply, nil
}

func (s *catalog) channelsFor(caller *moneyv1.Caller, r *pb.ListChannelsRequest) ([]*pb.Channel, error) {
	switch c := s.channels[r.Name]; {
	case r.Name == "" && r.Account == "" && caller.GetAdmin():
		return slices.Collect(maps.Values(s.channels)), nil
	case r.Name == "" && r.Account == "":
		return nil, Refuse(Denied, "only the admin may list every account's channels; name an account")
	case r.Name == "":
		a, err := s.accountFor(caller, r.Account, ownerOrAdmin)
		if err != nil {
			return nil, err
		}
		return slices.Clone(a.channels), nil
	case c == nil, c.Deleted && !r.Usage, r.Account != "" && r.Account != c.Account:
		return nil, errNoChannel(r.Name)
	default:
		_, err := s.accountFor(caller, c.Account, ownerOrAdmin)
		return []*pb.Channel{c}, err
	}
}
