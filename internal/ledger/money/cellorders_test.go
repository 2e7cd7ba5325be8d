package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/version"
)

func TestACellsSuspensionIsMergedOnceAndHidesNoOtherEnd(t *testing.T) {
	const after = 1024
	suspend := &pb.UpdateChannelRequest{RequestId: "order", Name: "news", Suspended: new(true)}
	direct := func(r *pb.UpdateChannelRequest) func(*world) { return func(w *world) { w.must(admin, r) } }
	merge := func(w *world) {
		cmd := command(admin, suspend)
		cmd.Version, cmd.CellEnds = version.Newest, &moneyv1.CellEnds{After: after}
		require.NoError(w, w.m.Apply(money.Encode(cmd)).(money.Result).Err)
	}
	end := direct(&pb.UpdateChannelRequest{RequestId: "end", Name: "news", End: true})
	resume := direct(&pb.UpdateChannelRequest{RequestId: "resume", Name: "news", Suspended: new(false)})
	remove := direct(&pb.UpdateChannelRequest{RequestId: "delete", Name: "news", Delete: true})
	suspendAccount := func(w *world) {
		w.must(admin, &pb.UpdateAccountRequest{RequestId: "account", Account: "acme", Suspended: new(true)})
	}
	for name, c := range map[string]struct {
		steps     []func(*world)
		ends      uint32
		suspended bool
	}{
		"alone":                           {[]func(*world){merge}, after, true},
		"after its own request":           {[]func(*world){direct(suspend), merge}, after, true},
		"before its own request":          {[]func(*world){merge, direct(suspend)}, after, true},
		"again, after a resumption":       {[]func(*world){merge, resume, merge}, after, false},
		"after an end":                    {[]func(*world){end, merge, merge}, after + 1, true},
		"after both":                      {[]func(*world){end, direct(suspend), merge}, after + 1, true},
		"after a deletion":                {[]func(*world){remove, merge}, after + 1, true},
		"after its account was suspended": {[]func(*world){suspendAccount, merge}, after + 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, shortRules())
			w.must(admin, &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("news")})
			var ends uint32
			var suspended bool
			w.m.Hook(money.Hooks{Order: func(_ string, e uint32, s bool) { ends, suspended = e, s }})
			for _, step := range c.steps {
				step(w)
			}
			require.Equal(t, []any{c.ends, c.suspended}, []any{ends, suspended})
		})
	}
}
