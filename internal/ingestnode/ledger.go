package ingestnode

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest/gatelink"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file is all that an ingest process needs of the ledger: its own record, and where the gateways are.

// join reads the gateways. It lists this process if the ledger has no record of its name, or in place of that.
func (n *node) join(ctx context.Context, replace bool) error {
	record := n.config.record()
	record.Draining = n.showsDraining.Load()
	joined, err := n.ledger.JoinIngest(ctx, &v1.JoinIngestRequest{Ingest: record, Replace: replace})
	if err != nil {
		return fmt.Errorf("join the network: %w", err)
	}
	gateways := slices.DeleteFunc(slices.Clone(joined.Gateways), (*v1.Gateway).GetAbsent)
	n.reach.noteLedger(len(gateways))
	if len(gateways) == 0 {
		gateways = joined.Gateways // One may be back before the ledger says so.
	}
	var targets []gatelink.Target
	for _, g := range gateways {
		targets = append(targets, gatelink.Target{Name: g.Name, Address: g.LinkAddress, URL: g.Url, Cell: g.Cell, Near: n.machine.has(ctx, g.LinkAddress)})
	}
	n.gateways.SetGateways(targets)
	return nil
}

// followLedger keeps the gateways up to date until ctx ends. It fails only if the process's key is revoked.
func (n *node) followLedger(ctx context.Context) error {
	warn := rate.Sometimes{Interval: 10 * time.Second}
	for pace.Sleep(ctx, askEvery) {
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		replace := n.mustList.Swap(false)
		err := n.join(asking, replace)
		cancel()
		if replace && err != nil {
			n.mustList.Store(true)
		}
		if connect.CodeOf(err) == connect.CodePermissionDenied {
			return err
		} else if err != nil && ctx.Err() == nil {
			warn.Do(func() { slog.Warn("no answer from the ledger", "error", err) })
		}
	}
	return nil
}

// A machine tells which hosts are the one that the process runs on. It is for one goroutine.
type machine struct{ known map[string]bool }

// has reports whether a host:port is on this machine. A name is looked up until that succeeds once.
func (m *machine) has(ctx context.Context, address string) bool {
	host, _, _ := net.SplitHostPort(address) // The ledger has checked it.
	if own, ok := m.known[host]; ok {
		return own
	}
	ips, err := net.DefaultResolver.LookupIP(ctx, "ip", host)
	if err != nil {
		return false
	}
	if m.known == nil {
		m.known = map[string]bool{}
	}
	m.known[host] = slices.ContainsFunc(ips, isOwnIP)
	return m.known[host]
}

// isOwnIP reports whether the address can be bound. Unlike a list of the interfaces, that needs no netlink, which the systemd unit denies.
func isOwnIP(ip net.IP) bool {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: ip})
	return err == nil && socket.Close() == nil
}
