package manage

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/rendezvous"
)

// preferIngests has a channel's encoders use the first of these that offers each protocol. A gateway's own port is left for any that none does.
func (a *addresses) preferIngests(ingests []*pb.Ingest) {
	for _, i := range slices.Backward(ingests) {
		a.rtmp = cmp.Or(hostPort(i.Host, i.RtmpPort), a.rtmp)
		a.rtmps = cmp.Or(hostPort(i.Host, i.RtmpsPort), a.rtmps)
		a.srt = cmp.Or(hostPort(i.Host, i.SrtPort), a.srt)
		a.whip = cmp.Or(i.WhipUrl, a.whip)
	}
}

// hostPort returns "" for a port that is turned off.
func hostPort(host string, port uint32) string {
	if port == 0 {
		return ""
	}
	return net.JoinHostPort(host, fmt.Sprint(port))
}

// ingestLiveness remembers which ingest processes took no connection.
type ingestLiveness struct {
	mu     sync.Mutex
	asked  time.Time
	silent sync.Map // of names
}

// sort puts those that answer first. Each channel has its own order, so that encoders are spread.
func (l *ingestLiveness) sort(ctx context.Context, channel string, ingests []*pb.Ingest) []*pb.Ingest {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(ingests) > 1 && time.Since(l.asked) > probeLife {
		l.probe(ctx, ingests)
	}
	ingests = slices.Clone(ingests)
	rendezvous.Sort(ingests, channel, func(i *pb.Ingest) rendezvous.Node { return rendezvous.NodeOf(i.Name) })
	var answering, silent []*pb.Ingest
	for _, i := range ingests {
		if _, found := l.silent.Load(i.Name); found {
			silent = append(silent, i)
		} else {
			answering = append(answering, i)
		}
	}
	return append(answering, silent...)
}

// probe cannot tell for a process that takes only SRT.
func (l *ingestLiveness) probe(ctx context.Context, ingests []*pb.Ingest) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), probeTimeout)
	defer cancel()
	l.silent.Clear()
	var probing sync.WaitGroup
	for _, i := range ingests {
		if address := hostPort(i.Host, cmp.Or(i.RtmpPort, i.RtmpsPort)); address != "" {
			probing.Go(func() {
				if conn, err := new(net.Dialer).DialContext(ctx, "tcp", address); err != nil || conn.Close() != nil {
					l.silent.Store(i.Name, true)
				}
			})
		}
	}
	probing.Wait()
	l.asked = time.Now()
}
