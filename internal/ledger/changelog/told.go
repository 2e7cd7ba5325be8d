package changelog

import (
	"bytes"
	"encoding/json"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// A toldLine has no serial, since a playlist group makes it. A file may repeat it, and have it in any order.
type toldLine struct {
	Told    *playlist.Told `json:"webhook_took"`
	Network string         `json:"network"`
}

// parseTold returns nil for any other line.
func parseTold(line []byte, network string) *playlist.Told {
	var t toldLine
	if !bytes.Contains(line, []byte(`"webhook_took"`)) || json.Unmarshal(line, &t) != nil || t.Network != network {
		return nil
	}
	return t.Told
}
