package pushclient_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

func (g *gateway) CheckRoom(*proof.Header) error { return g.get().noRoom }

func referTo(url string) behaviour {
	return behaviour{noRoom: &ingest.Referral{Err: ingest.ErrOverloaded, URL: url}}
}

func TestAPublisherGoesWhereItIsReferredAndStays(t *testing.T) {
	for roomy := 1; roomy < 5; roomy++ {
		withFleet(t, 5, func(f *fleet) {
			for i, g := range f.gateways {
				if i != roomy {
					g.set(referTo(f.urls[roomy]))
				}
			}
			s := f.sender("show.secret")
			f.listed(s, 100)
			f.gateways[0].set(behaviour{})
			f.listed(s, 100)
			assert.Equal(f.t, 2, f.counts()[roomy])
		})
	}
}

func TestAPublisherSendsItsKeyToNoGatewayThatItWasNotGiven(t *testing.T) {
	withFleet(t, 3, func(f *fleet) {
		f.gateways[0].set(referTo(f.urls[2]))
		f.urls = f.urls[:2]
		f.listed(f.sender("show.secret"), 100)
		assert.Equal(f.t, []int{0, 1, 0}, f.counts())
	})
}

func TestARefusedPublisherSendsNoMediaUntilThereIsRoom(t *testing.T) {
	withFleet(t, 3, func(f *fleet) {
		f.gateways[0].set(referTo(""))
		paths := make(chan string, 100)
		s, err := pushclient.NewSender(pushclient.SenderConfig{
			Client: f.client, Gateways: f.urls, Signer: f.signer, StreamKey: "show.secret",
			OnAttempt: func(a pushclient.Attempt) { paths <- a.Path },
		})
		require.NoError(f.t, err)
		for range 10 {
			_, _, err := f.send(s, 100)
			require.ErrorIs(f.t, err, ingest.ErrOverloaded)
			time.Sleep(ingest.RefusalPause)
		}
		require.Len(f.t, paths, 4)
		assert.Equal(f.t, push.PathSegment, <-paths)
		for len(paths) > 0 {
			assert.Equal(f.t, push.PathRoom, <-paths)
		}
		f.gateways[0].set(behaviour{})
		time.Sleep(time.Second)
		f.listed(s, 100)
		assert.Equal(f.t, []int{1, 0, 0}, f.counts())
	})
}

func TestAPublisherThatIsRefusedAfterAFailoverGoesBack(t *testing.T) {
	withFleet(t, 4, func(f *fleet) {
		s := f.sender("show.secret")
		for range 5 {
			f.listed(s, 100)
		}
		f.gateways[0].set(behaviour{refusal: ingest.ErrUnavailable})
		f.listed(s, 100)
		f.gateways[0].set(behaviour{})
		for _, g := range f.gateways[1:] {
			g.set(referTo(""))
		}
		f.listed(s, 100)
		assert.Equal(f.t, 7, f.counts()[0])
	})
}

func TestASlowGatewaysSegmentsAreNotSentAgainToOneThatIsFull(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		var sentThere atomic.Int64
		s, err := pushclient.NewSender(pushclient.SenderConfig{
			Client: f.client, Gateways: f.urls, Signer: f.signer, StreamKey: "show.secret",
			OnAttempt: func(a pushclient.Attempt) {
				if a.Gateway == f.urls[1] {
					sentThere.Add(1)
				}
			},
		})
		require.NoError(f.t, err)
		f.listed(s, 100)
		f.gateways[1].set(referTo(""))
		for range 2 {
			f.gateways[0].set(behaviour{pausedUntil: time.Now().Add(1700 * time.Millisecond)})
			f.listed(s, 100)
		}
		assert.EqualValues(f.t, 1, sentThere.Load())
	})
}

func TestAPublisherWhoseGatewayIsDeadReportsTheOthersRefusal(t *testing.T) {
	withFleet(t, 4, func(f *fleet) {
		s := f.sender("show.secret")
		for range 5 {
			f.listed(s, 100)
		}
		f.gateways[0].set(behaviour{dead: true})
		for _, g := range f.gateways[1:] {
			g.set(referTo(""))
		}
		began := time.Now()
		_, _, err := f.send(s, 100)
		require.ErrorIs(f.t, err, ingest.ErrOverloaded)
		assert.Less(f.t, time.Since(began), time.Second)
	})
}

func TestAPublisherTakesAdviceToMoveAndLosesNothingIfItIsWrong(t *testing.T) {
	for _, full := range []bool{false, true} {
		withFleet(t, 3, func(f *fleet) {
			f.gateways[0].set(behaviour{result: ingest.Result{Elsewhere: f.urls[2]}})
			want := []int{1, 0, 2}
			if full {
				f.gateways[2].set(referTo(""))
				want = []int{3, 0, 0}
			}
			s := f.sender("show.secret")
			for range 3 {
				f.listed(s, 100)
			}
			assert.Equal(f.t, want, f.counts())
		})
	}
}

func TestAPublisherGoesWhereAStoppingGatewayRefersIt(t *testing.T) {
	for next := 1; next < 5; next++ {
		withFleet(t, 5, func(f *fleet) {
			f.gateways[0].set(behaviour{noRoom: &ingest.Referral{Err: ingest.ErrUnavailable, URL: f.urls[next]}})
			s := f.sender("show.secret")
			f.listed(s, 100)
			f.listed(s, 100)
			assert.Equal(f.t, 2, f.counts()[next])
		})
	}
}

func TestAPublisherThatIsRefusedForFundsAfterAFailoverGoesBackOnce(t *testing.T) {
	for _, atHome := range []error{nil, ingest.ErrNoFunds, ingest.ErrUnavailable} {
		withFleet(t, 4, func(f *fleet) {
			s := f.sender("show.secret")
			f.listed(s, 100)
			f.gateways[0].set(behaviour{refusal: ingest.ErrUnavailable})
			f.listed(s, 100)
			f.gateways[0].set(behaviour{refusal: atHome})
			for _, g := range f.gateways[1:] {
				g.set(behaviour{refusal: ingest.ErrNoFunds})
			}
			began := time.Now()
			if _, _, err := f.send(s, 100); atHome == nil {
				require.NoError(f.t, err)
			} else {
				require.ErrorIs(f.t, err, ingest.ErrNoFunds)
			}
			require.Less(f.t, time.Since(began), time.Second)
		})
	}
}
