package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	rollPort  = firstHostPort - 1
	rollEvery = time.Second
	// absentAfter is how long a host may leave the roll unanswered, and so how far apart hosts may be started.
	absentAfter = 30 * time.Second
)

// A presence is what a host tells the others until the load begins.
type presence struct {
	Network proof.Key
	Start   time.Time
	Now     time.Time
	Ready   bool
	Failure string
}

// An absence is another host's failure.
type absence struct{ error }

// together runs start while it watches the other hosts. It succeeds only if all of them are ready for the same run in time.
// A run that lacks one host's nodes would go on without complaint, and measure something else.
func (h *Host) together(ctx context.Context, start func(context.Context) error) error {
	if len(h.Hosts) == 0 {
		return start(ctx)
	}
	var own atomic.Pointer[presence]
	say := func(ready bool, failure string) {
		own.Store(&presence{Network: h.run.Network, Start: h.Start, Ready: ready, Failure: failure})
	}
	say(false, "")
	listener, err := net.Listen("tcp", net.JoinHostPort(bindOf(h.Hosts[h.Index]), strconv.Itoa(rollPort)))
	if err != nil {
		return fmt.Errorf("%w; end the run that this host is still playing", err)
	}
	server := &http.Server{ReadHeaderTimeout: time.Second, ErrorLog: crash.ServerLog(), Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		p := *own.Load()
		p.Now = time.Now()
		_ = json.NewEncoder(w).Encode(p) // The caller asks again.
	})}
	go server.Serve(listener) //nolint:errcheck // It returns only when it is closed.

	all, calling := errgroup.WithContext(ctx)
	all.Go(func() error {
		err := start(calling)
		say(err == nil, "")
		return err
	})
	for i, host := range h.Hosts {
		if i != h.Index {
			all.Go(func() error { return h.awaitHost(calling, host) })
		}
	}
	if err = all.Wait(); err == nil {
		// A slower host may still be asking. The port also keeps a second run off this host.
		context.AfterFunc(ctx, func() { server.Close() })
		return nil
	}
	defer server.Close()
	if errors.As(err, new(absence)) {
		say(false, err.Error())
	} else {
		say(false, fmt.Sprintf("%s failed: %s", h.Hosts[h.Index], err))
	}
	pace.Sleep(ctx, 3*rollEvery) // So that the others hear the cause.
	return fmt.Errorf("the run is called off on every host: %w", err)
}

// awaitHost returns once a host is ready, or never will be.
func (h *Host) awaitHost(ctx context.Context, host string) error {
	for heard := time.Now(); ; {
		asked := time.Now()
		p, err := askHost(ctx, host)
		if err == nil {
			heard = time.Now()
		}
		switch late := time.Until(h.Start) < 0; {
		case err != nil && (late || time.Since(heard) > absentAfter):
			err = fmt.Errorf("%s does not answer (%w); see that it has the plan, and start all hosts within %s of each other", host, err, absentAfter)
		case err != nil:
			err = nil
		case p.Network != h.run.Network:
			err = fmt.Errorf("%s is playing another plan; end that run, or copy this plan to it", host)
		case !p.Start.Equal(h.Start):
			err = fmt.Errorf("%s has --start %d and %s has %d; give all hosts the same", host, p.Start.Unix(), h.Hosts[h.Index], h.Start.Unix())
		case p.Failure != "":
			err = errors.New(p.Failure)
		case p.Now.Before(asked.Add(-hostClockError)) || p.Now.After(heard.Add(hostClockError)):
			err = fmt.Errorf("the clocks of %s and %s differ by over %s; set them", host, h.Hosts[h.Index], hostClockError)
		case p.Ready:
			return nil
		case late:
			err = fmt.Errorf("%s was not ready by the start; give a later one", host)
		}
		if err != nil {
			return absence{err}
		}
		if !pace.Sleep(ctx, rollEvery) {
			return ctx.Err()
		}
	}
}

func askHost(ctx context.Context, host string) (p presence, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*rollEvery)
	defer cancel()
	body, err := get(ctx, "http://"+net.JoinHostPort(host, strconv.Itoa(rollPort)))
	if err == nil {
		err = json.Unmarshal(body, &p)
	}
	return p, err
}
