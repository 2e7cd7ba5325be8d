package fleet

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// withdrawableFor is longer than a playlist keeps an entry. A later ruling still convicts.
const withdrawableFor = time.Hour

// filedReruns holds the outputs that were shown in parts, and whose rerun was left to the docket because no referee took it here.
// The scheduler does not hear of such a ruling. It belongs to the goroutine that takes turns.
type filedReruns []filedRerun

type filedRerun struct {
	channel string
	output  proof.Hash
	onWrong func(...proof.Hash)
	filedAt time.Time
}

func (f *filedReruns) add(seg *Segment, output proof.Hash) {
	if seg.OnWrong != nil {
		*f = append(*f, filedRerun{seg.Header.Channel, output, seg.OnWrong, time.Now()})
	}
}

// reportWrong tells the owners of those that have failed.
func (f *filedReruns) reportWrong(failed func(channel string, output proof.Hash) bool) {
	*f = slices.DeleteFunc(*f, func(r filedRerun) bool {
		wrong := failed(r.channel, r.output)
		if wrong {
			r.onWrong(r.output)
		}
		return wrong || time.Since(r.filedAt) > withdrawableFor
	})
}
