package library

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

const (
	rosterLife = time.Second
	// A ledger node that has just started hears from every recorder within rosterTimeout.
	rosterTimeout = 2 * time.Second
	// rosterWait is how long a caller waits for a new roster, if there is an old one.
	rosterWait = 100 * time.Millisecond
)

var errNoRecorders = errors.New("none is running; start `tombola recorder`")

// A RecorderLister is the ledger.
type RecorderLister interface {
	ListRecorders(context.Context, *pb.ListRecordersRequest) (*pb.ListRecordersResponse, error)
}

// NewClient returns a client that calls as a gateway or an admin.
func NewClient(network proof.Key, id *identity.Identity, ledger RecorderLister) *Client {
	known := &roster{ledger: ledger, revoked: map[string]bool{}}
	return &Client{Ledger: ledger, Addresses: known.addresses, Recorders: known.recorders, Transport: NewTransport(network, id)}
}

// NewTransport returns one that reaches recorders' link ports.
func NewTransport(network proof.Key, id *identity.Identity) *http.Transport {
	return &http.Transport{
		TLSClientConfig:     id.ClientTLS(network, proof.RoleRecorder, "http/1.1"),
		TLSHandshakeTimeout: 5 * time.Second, IdleConnTimeout: 30 * time.Second,
		MaxConnsPerHost: filesAtOnce, MaxIdleConnsPerHost: filesAtOnce, DisableCompression: true,
	}
}

// A roster remembers the network's recorders.
type roster struct {
	ledger RecorderLister
	asking singleflight.Group
	last   atomic.Pointer[datedRecorders]
	// revoked has every name that any node has said is. Only refresh uses it.
	revoked map[string]bool
}

type datedRecorders struct {
	all  []*pb.Recorder
	read time.Time
}

func (r *roster) addresses(ctx context.Context, channel string) (addresses []string, _ error) {
	all, err := r.recorders(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	for _, recorder := range recording.OrderWithAbsent(all, channel) {
		addresses = append(addresses, recorder.LinkAddress)
	}
	return addresses, nil
}

func (r *roster) recorders(ctx context.Context) (_ []*pb.Recorder, err error) {
	var giveUp <-chan time.Time
	if last := r.last.Load(); last != nil && time.Since(last.read) < rosterLife {
		return last.all, nil
	} else if last != nil {
		giveUp = time.After(rosterWait)
	}
	select {
	case result := <-r.asking.DoChan("", func() (any, error) { return nil, r.refresh(context.WithoutCancel(ctx)) }):
		err = result.Err
	case <-ctx.Done():
		err = ctx.Err()
	case <-giveUp:
	}
	if last := r.last.Load(); last != nil {
		return last.all, nil
	}
	return nil, err
}

func (r *roster) refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	for range 4 {
		asked := time.Now()
		listed, err := r.ledger.ListRecorders(ctx, &pb.ListRecordersRequest{})
		if err != nil {
			return err
		}
		for _, name := range listed.Revoked {
			r.revoked[name] = true
		}
		// A node that has just started knows of none, so the last list stays until one has called it.
		if now := r.unrevoked(&datedRecorders{listed.Recorders, asked}); now != nil {
			r.last.Store(now)
			return nil
		}
		r.last.Store(r.unrevoked(r.last.Load()))
		pace.Sleep(ctx, rosterTimeout/5)
	}
	return errNoRecorders
}

// unrevoked returns a list without the recorders that are revoked, or nil if none is left.
func (r *roster) unrevoked(list *datedRecorders) *datedRecorders {
	if list == nil {
		return nil
	}
	rest := slices.DeleteFunc(slices.Clone(list.all), func(recorder *pb.Recorder) bool { return r.revoked[recorder.Name] })
	if len(rest) == 0 {
		return nil
	}
	return &datedRecorders{rest, list.read}
}
