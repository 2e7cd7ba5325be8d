package vitals

import (
	"time"

	"github.com/tombola-live/tombola/proof"
)

// An Incident is a segment that came late, waited long, or lacks a rendition.
type Incident struct {
	Time     time.Time `json:"time" doc:"When its last byte came."`
	Position uint64    `json:"position"`
	Outcome  string    `json:"outcome" enum:"listed,partial,gap"`
	Cause    string    `json:"cause"`
	LateMs   int64     `json:"late_ms" doc:"How much longer than its duration it took to come, after the one before."`
	WaitMs   int64     `json:"wait_ms" doc:"From its last byte to its decision."`
	Stages   Stages    `json:"stages_ms" doc:"The parts of that wait, in order."`
	Runs     []Run     `json:"runs,omitempty" doc:"For staff only. Checks are left out for the first minute, whether or not there were any."`
}

// Stages split a segment's wait, in ms.
type Stages struct {
	Lease   int64 `json:"lease" doc:"Until the ledger had given it funds and its position."`
	Rescue  int64 `json:"rescue" doc:"Until the last run that it needed began."`
	Compute int64 `json:"compute" doc:"Until its renditions were in hand."`
	Lodge   int64 `json:"lodge" doc:"Until the ledger had their tickets."`
	Copy    int64 `json:"copy" doc:"Until they were sealed, and a second gateway held them."`
	Commit  int64 `json:"commit" doc:"Until the ledger had listed them."`
}

// A Run is one worker's part in a segment.
type Run struct {
	Worker   proof.Key `json:"worker"`
	Operator string    `json:"operator" doc:"Empty for a referee."`
	Purpose  string    `json:"purpose" enum:"first,retry,hedge,check,referee,dispute"`
	Outcome  string    `json:"outcome" doc:"Such as delivered, stalled, declined, failed, link lost or cancelled."`
	StartMs  int64     `json:"start_ms" doc:"Counted from the segment's last byte, so it is usually negative."`
	EndMs    *int64    `json:"end_ms" doc:"Null if it had not ended."`
}
