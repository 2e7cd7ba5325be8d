package registry

import (
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/playtoken"
)

// revokedTokens has when each of a channel's revocations ends, in Unix ms.
type revokedTokens map[playtoken.Mark]int64

func revokedTokensOf(record *v1.Channel) (revoked revokedTokens) {
	if all := record.GetRevokedTokens(); len(all) > 0 {
		revoked = make(revokedTokens, len(all))
		for _, t := range all {
			revoked[playtoken.Mark(t.GetMark())] = t.GetUntilUnixMs()
		}
	}
	return revoked
}

// Revokes reports whether the channel refuses a token at that date, by itself or by its jti.
func (a Access) Revokes(token, id string, date time.Time) bool {
	return a.revoked != nil && max(a.revoked[playtoken.MarkOfToken(token)], a.revoked[playtoken.MarkOfID(id)]) > date.UnixMilli()
}
