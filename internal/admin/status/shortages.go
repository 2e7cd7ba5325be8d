package status

import "slices"

// shortages has what is said of each resource for want of which a gateway refuses channels.
var shortages = []struct{ resource, lack, action string }{
	{"ledger", "the ledger cannot keep up", "Give the ledger's nodes more CPU, or add a cell."},
	{"fleet", "the workers have too little CPU", "Add workers."},
	{"cpu", "gateways have too little CPU", "Add gateways, or take other load off their machines."},
	{"link", "gateways have too little bandwidth", "Add gateways, or put a cache between them and viewers."},
	{"memory", "gateways' memory is full", "Add gateways, or raise gateway.memory_mb."},
}

func (s *Summary) diagnoseShortages() {
	for _, short := range shortages {
		if refusing := namesOf(s.Gateways, func(g Gateway) (string, bool) { return g.Name, slices.Contains(g.Short, short.resource) }); len(refusing) > 0 {
			s.alert(AtRisk, "gateways", "Of the gateways, "+are(refusing, "is", "are")+" refusing channels: "+short.lack+".",
				"The newest channels of the lowest priority are off air, unless another gateway has room for them.", short.action)
		}
	}
}
