package changelog

import (
	"bytes"
	"encoding/json"

	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
)

// A deliveredEventLine has no serial, since a playlist group makes it. A file may repeat it, and have it in any order.
type deliveredEventLine struct {
	DeliveredEvent *outbox.DeliveredEvent `json:"webhook_took"`
	Network        string                 `json:"network"`
}

// parseDeliveredEvent returns nil for any other line.
func parseDeliveredEvent(line []byte, network string) *outbox.DeliveredEvent {
	var t deliveredEventLine
	if !bytes.Contains(line, []byte(`"webhook_took"`)) || json.Unmarshal(line, &t) != nil || t.Network != network {
		return nil
	}
	return t.DeliveredEvent
}
