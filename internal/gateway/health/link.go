package health

import (
	"slices"
	"time"
)

// All of a gateway's paths share its own link. So if most of them lose packets or queue at once, that link is full.
// Only ledger nodes and gateways are witnesses: a worker or a sender could make its own path look as bad as it likes.

const (
	// A path is congested if it loses one packet in congestedLoss,
	congestedLoss = 50
	// or if its round trips wait for congestedQueue. A peer may hold an acknowledgement back for 40 ms of that.
	congestedQueue = 70 * time.Millisecond
	// A path that has carried under fewestPackets and lost none shows nothing.
	fewestPackets = 8
	// One congested path may be its peer's trouble. Two peers may share a machine.
	fewestCongested = 3
)

// A Path is what the way to one ledger node or gateway has shown in a stretch of time.
type Path struct {
	ToGateway     bool
	Packets, Lost int
	// Queue is how much longer than its shortest a round trip took.
	Queue time.Duration
}

// A Link is the state of a gateway's own link.
type Link struct {
	// Full says that most paths are congested, and most of those to gateways too.
	Full bool
	// Loss is the share of its packets that the median path lost, and Queue the median wait.
	Loss  float64
	Queue time.Duration
}

// JudgeLink takes the paths to the nodes that have been heard. One that is silent may be dead, and is no witness.
func JudgeLink(paths []Path) Link {
	var losses []float64
	var queues []time.Duration
	// gatewayLead is how many more of the paths to gateways are congested than are not. Ledger nodes may share a bad line of their own.
	congested, gatewayLead := 0, 0
	for _, p := range paths {
		vote := -1
		if p.Lost*congestedLoss >= max(p.Packets, 1) || p.Queue >= congestedQueue {
			congested, vote = congested+1, 1
		} else if p.Packets < fewestPackets {
			continue
		}
		if p.ToGateway {
			gatewayLead += vote
		}
		losses, queues = append(losses, float64(p.Lost)/float64(max(p.Packets, p.Lost, 1))), append(queues, p.Queue)
	}
	if len(losses) == 0 {
		return Link{}
	}
	slices.Sort(losses)
	slices.Sort(queues)
	middle := (len(losses) - 1) / 2
	return Link{Full: 2*congested > len(losses) && congested >= fewestCongested && gatewayLead > 0, Loss: losses[middle], Queue: queues[middle]}
}
