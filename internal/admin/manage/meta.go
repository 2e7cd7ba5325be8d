package manage

import (
	"encoding/json"
	"strings"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Meta is a platform's own data about a channel, such as its title.
type Meta map[string]string

func metaOf(s *pb.ChannelSettings) Meta {
	m := Meta{}
	_ = json.Unmarshal([]byte(s.GetMeta()), &m) // The ledger has checked it, so this fails only if there is none.
	return m
}

// Record returns it as a channel's setting, which is nil if it is to stay as it is.
func (m *Meta) Record() *string {
	if m == nil {
		return nil
	}
	return new(m.String())
}

// String returns it as JSON, or "" if it is empty.
func (m Meta) String() string {
	if len(m) == 0 {
		return ""
	}
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // Or each & would count six times against the limit.
	_ = encoder.Encode(m)        // A map of strings always encodes.
	return strings.TrimSpace(text.String())
}
