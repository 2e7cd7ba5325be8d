package playlink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	inspectProtocol transport.Family = "tombola-playlist-inspect"
	inspectTimeout                   = 5 * time.Second
)

// The one frame of the inspection protocol, which the node sends unasked.
const kindSummaries transport.Kind = 1

type summaries []playlist.Summary

func (s *summaries) Fields(c *canon.Codec) {
	canon.List(c, (*[]playlist.Summary)(s), playlist.MaxChannels*maxGroups)
}

// Inspect describes every channel, by name, as far as this node has applied the logs.
func (s *Server) Inspect() []playlist.Summary {
	var all []playlist.Summary
	for _, g := range s.groups {
		all = append(all, g.summaries()...)
	}
	slices.SortFunc(all, func(a, b playlist.Summary) int { return cmp.Compare(a.Channel, b.Channel) })
	return all
}

// Describe returns one channel's summary and usage, as far as this node has applied its group's log.
func (s *Server) Describe(channel string) (playlist.Summary, playlist.AccountUsage, error) {
	g := s.groups[groupOf(channel, len(s.groups))]
	if err := s.checkServed(g); err != nil {
		return playlist.Summary{}, playlist.AccountUsage{}, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	summary, usage := g.machine.Describe(channel)
	return summary, usage, nil
}

// Live names the channels that Describe calls on air or reconnecting.
func (s *Server) Live() (names []string, _ error) {
	for _, g := range s.groups {
		if err := s.checkServed(g); err != nil {
			return nil, err
		}
		g.mu.Lock()
		names = append(names, g.machine.Live()...)
		g.mu.Unlock()
	}
	return names, nil
}

func (s *Server) checkServed(g *hosted) error {
	if !s.node.Status(g.id).Serving {
		return fmt.Errorf("playlist group %d is not being served here", g.id)
	}
	return nil
}

// InspectProtocol gives the result of Inspect to the holder of an admin key.
func (s *Server) InspectProtocol() transport.Protocol {
	return transport.Protocol{Family: inspectProtocol, Serve: func(_ context.Context, conn *transport.Conn) error {
		if conn.Peer().Role != proof.RoleAdmin {
			return errors.New("only an admin may inspect the playlists")
		}
		for _, g := range s.groups {
			if err := s.checkServed(g); err != nil {
				return err
			}
		}
		if err := conn.Send(kindSummaries, new(summaries(s.Inspect()))); err != nil {
			return err
		}
		// To return would close the link before the frame is out.
		defer time.AfterFunc(inspectTimeout, conn.Close).Stop()
		_, err := conn.Next()
		return err
	}}
}

// Inspect describes every channel of the network's cell, as the first of its nodes to answer knows it. It needs an admin key.
func Inspect(ctx context.Context, network *identity.Network, admin *identity.Identity) ([]playlist.Summary, error) {
	return InspectAt(ctx, network.Nodes(), network, admin)
}

// InspectAt is Inspect, for the nodes at these addresses in turn.
func InspectAt(ctx context.Context, addresses []string, network *identity.Network, admin *identity.Identity) ([]playlist.Summary, error) {
	failures := []error{errors.New("no ledger node described the playlists; check that they run, and that the key is an admin's")}
	for _, address := range addresses {
		all, err := inspectAt(ctx, address, network, admin)
		if err == nil {
			return all, nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", address, err))
	}
	return nil, errors.Join(failures...)
}

func inspectAt(ctx context.Context, address string, network *identity.Network, admin *identity.Identity) (summaries, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	conn, err := transport.Dial(ctx, address, admin.ClientTLS(network.Key, network.NodeRole(), inspectProtocol.Names()...), transport.Limits{Head: 256 << 20})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, conn.Close)
	frame, err := conn.Next()
	if err != nil {
		return nil, err
	}
	var all summaries
	err = frame.Decode(&all)
	return all, err
}
