package pipeline

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/rank"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// anyChannel is a ledger that has every channel that it is asked for, each in an account of its own.
type anyChannel struct{}

func (anyChannel) Sync(_ context.Context, r *v1.SyncRequest) (*v1.SyncResponse, error) {
	changes := new(v1.SyncResponse)
	for _, name := range r.GetChannels() {
		changes.Channels = append(changes.Channels, &v1.Channel{Name: name, Account: name, Certificate: canon.Marshal(&proof.Channel{Name: name})})
	}
	return changes, nil
}

func TestAChannelThatHasAnAdmissionSlotStaysInTheRegistry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pipeline{Registry: registry.New(anyChannel{}, 16<<10), Admission: admission.New(time.Minute)}
		showKey := func(name string) {
			defer p.Registry.Want(name)()
			_, err := p.Registry.Sync(t.Context())
			require.NoError(t, err)
			p.Registry.Keep(name)
		}
		showKey("news")
		refusal, err := p.reserveAdmissionSlot(t.Context(), p.Registry.Channel("news"), new(playview.View))
		require.NoError(t, err)
		require.Nil(t, refusal)
		for i := range 100 {
			showKey(fmt.Sprint("other", i))
		}
		require.Nil(t, p.Registry.Channel("other0"))
		require.NotNil(t, p.Registry.Channel("news"))
	})
}

func TestABroadcastThatHasListedNothingLatelyHasNoPlaceInTheOrder(t *testing.T) {
	listed := playview.Entry{Listing: playview.Listing{Renditions: make([]playview.Rendition, 1)}}
	for entries, admitted := range map[int]bool{0: false, onAirAfter: true} {
		p := &Pipeline{Registry: registry.New(anyChannel{}, 16<<10), Admission: admission.New(time.Minute)}
		p.Admission.Obey(rank.From(rank.Rank{SinceMs: 2000}))
		defer p.Registry.Want("news")()
		_, err := p.Registry.Sync(t.Context())
		require.NoError(t, err)
		view := &playview.View{SinceMs: 1000, Entries: slices.Repeat([]playview.Entry{listed}, entries)}
		refusal, err := p.reserveAdmissionSlot(t.Context(), p.Registry.Channel("news"), view)
		require.NoError(t, err)
		require.Equal(t, admitted, refusal == nil, entries)
	}
}
