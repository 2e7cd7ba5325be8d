package vitals

import "github.com/tombola-live/tombola/internal/restream"

// A Restream sends a channel's source to another service.
type Restream struct {
	ID      string         `json:"id"`
	Server  string         `json:"server" doc:"The scheme, host and port of its URL. The rest is secret, and is never shown."`
	State   restream.State `json:"state" enum:"idle,connecting,live,failed,unknown" doc:"It is idle while the channel has no video. One that has failed is tried again."`
	Cause   restream.Cause `json:"cause,omitempty" enum:"address_not_allowed,unknown_host,unreachable,tls_failed,refused,disconnected,too_slow" doc:"Why it has failed."`
	Detail  string         `json:"detail,omitempty" doc:"The cause in words."`
	Gateway string         `json:"gateway,omitempty" doc:"The one that sends it."`
}
