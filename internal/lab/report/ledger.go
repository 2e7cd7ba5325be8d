package report

import (
	"maps"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// LedgerWork is what all ledger nodes were asked, warm-up included. A call counts at each node that it was tried on.
type LedgerWork struct {
	// Calls is by method.
	Calls                map[string]uint64 `json:"calls"`
	ConvictCallsPerCheat Number            `json:"convict_calls_per_cheat"`
	// CallsPerGatewayS counts, for each second, the calls that every gateway makes whether or not anybody cheats.
	CallsPerGatewayS Number `json:"calls_per_gateway_s"`
	// ListsPerS counts polls for disputes, which only referees and ledger nodes should make.
	ListsPerS Number `json:"lists_per_s"`
	// EvidenceMB is all that the nodes took in.
	EvidenceMB Number `json:"evidence_mb"`
}

func (f *facts) ledgerWork(caught int) LedgerWork {
	calls, seconds := maps.Clone(f.ledgerCounts), (f.plan.Warmup + f.plan.Duration).Seconds()
	delete(calls, record.EvidenceBytes)
	return LedgerWork{
		Calls:                calls,
		ConvictCallsPerCheat: ratio(calls["Convict"], caught),
		CallsPerGatewayS:     ratio(calls["Sync"]+calls["Lodge"]+calls["BuyBooks"]+calls["Report"], seconds*float64(len(f.run.Gateways))),
		ListsPerS:            ratio(calls["ListDisputes"], seconds),
		EvidenceMB:           ratio(f.ledgerCounts[record.EvidenceBytes], 1e6),
	}
}
