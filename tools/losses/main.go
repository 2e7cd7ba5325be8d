// Losses counts what a lab run lost when the observer cannot be trusted to have seen it, as when a whole site is gone:
// the gaps in its recordings, the listed segments that nobody could fetch, and how long each cheat still got tasks.
//
//	go run ./tools/losses DIR [SECONDS]
//
// It counts only the fetches that began SECONDS after the warm-up, or later.
package main

import (
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(args []string) (err error) {
	seconds := 0
	if len(args) == 2 {
		seconds, err = strconv.Atoi(args[1])
	}
	if err != nil || len(args) < 1 || len(args) > 2 {
		return errors.New("usage: losses DIR [SECONDS], where DIR is a run's folder")
	}
	l := losses{from: time.Duration(seconds) * time.Second, found: map[proof.Key]time.Duration{}, lastTask: map[proof.Key]time.Duration{}, served: map[segment]bool{}}
	if l.run, err = record.LoadRun(args[0]); err != nil {
		return err
	}
	if err := record.Read(args[0], l.add); err != nil {
		return err
	}
	l.print()
	return nil
}

type segment struct {
	channel  uint32
	position proof.Position
}

type losses struct {
	run  *record.Run
	from time.Duration
	// These count the entries of recordings.
	playable, gaps, lost int
	// found has when each cheat was first found, and lastTask when each worker was last given work.
	found, lastTask map[proof.Key]time.Duration
	served          map[segment]bool
	failures        []record.Fetch
	faults          []record.Fault
	fetchTimes      []time.Duration
}

func (l *losses) add(event record.Event) {
	switch e := event.(type) {
	case *record.Finding:
		if at, ok := l.found[e.Cheat]; !ok || e.At < at {
			l.found[e.Cheat] = e.At
		}
	case *record.Fault:
		l.faults = append(l.faults, *e)
	case *record.Task:
		key := l.run.Workers[e.Worker].Key
		l.lastTask[key] = max(l.lastTask[key], e.At)
	case *record.Recorded:
		switch {
		case e.Lost:
			l.lost++
		case slices.ContainsFunc(e.Hashes, func(h proof.Hash) bool { return h != proof.Hash{} }):
			l.playable++
		default:
			l.gaps++
		}
	case *record.Fetch:
		switch s := (segment{e.Channel, e.Position}); {
		case e.Sent < l.from:
		case e.Status == http.StatusOK:
			l.served[s], l.fetchTimes = true, append(l.fetchTimes, e.Received-e.Sent)
		default:
			l.failures = append(l.failures, *e)
		}
	}
}

// failed returns the segments that a gateway with no fault of its own did not serve.
func (l *losses) failed() map[segment]bool {
	failed := map[segment]bool{}
	for _, f := range l.failures {
		if !slices.ContainsFunc(l.faults, func(fault record.Fault) bool {
			return fault.Node == l.run.Gateways[f.Gateway] && fault.Began <= f.Received && f.Sent <= fault.Ended
		}) {
			failed[segment{f.Channel, f.Position}] = true
		}
	}
	return failed
}

func (l *losses) print() {
	for cheat, at := range l.found {
		fmt.Printf("a cheat was found at %s, and its last task came %s after that\n", at.Round(time.Millisecond), (l.lastTask[cheat] - at).Round(time.Millisecond))
	}
	failed, neverServed, channels := l.failed(), 0, map[uint32]bool{}
	for s := range failed {
		if !l.served[s] {
			neverServed, channels[s.channel] = neverServed+1, true
		}
	}
	fmt.Printf("recorded: %d playable, %d gaps, %d listed but lost\n", l.playable, l.gaps, l.lost)
	fmt.Printf("after %s: %d segments failed a fetch at a sound gateway; %d of them, on %d channels, were never served\n", l.from, len(failed), neverServed, len(channels))
	if times := slices.Sorted(slices.Values(l.fetchTimes)); len(times) > 0 {
		fmt.Println("fetch p50, p90, p99:", times[len(times)/2], times[len(times)*9/10], times[len(times)*99/100])
	}
}
