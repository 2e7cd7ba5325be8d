package keptsources

import (
	"bytes"
	"encoding/binary"
	"os"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// This file has the rules for sources that have no dates: those that came while version 8 was active, or from a sender of that release. It can go with that version.
// Such a source has its sender's terms. If the ledger still had those after it came, no order was before it.

// A second file with this suffix has the date at which the ledger confirmed the source's terms.
const confirmedSuffix = ".confirmed"

// A termsCheck is what the ledger said at the first read after a source had come. It is zero until then.
type termsCheck struct {
	date      uint64
	confirmed bool
}

func (h *held) awaitsTermsCheck() bool { return !h.isDated() && h.check.date == 0 }

func loadTermsCheck(path string) termsCheck {
	if date, _ := os.ReadFile(path + confirmedSuffix); len(date) == 8 {
		return termsCheck{binary.BigEndian.Uint64(date), true}
	}
	return termsCheck{}
}

// checkTerms takes a read of the ledger that began after the source had come. Only the first counts.
func (d *disk) checkTerms(h *held, now *v1.GetRetentionResponse) termsCheck {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !h.awaitsTermsCheck() || d.channels[h.Channel][h.entry()] != h {
		return h.check
	}
	isLost := now.State == v1.GetRetentionResponse_STATE_UNSPECIFIED
	if h.check = (termsCheck{uint64(now.NowUnixMs), isLost || bytes.Equal(now.SenderTerms, h.Terms[:])}); h.check.confirmed {
		_ = os.WriteFile(d.path(h)+confirmedSuffix, binary.BigEndian.AppendUint64(nil, h.check.date), 0o600) // Without it, a restart asks the ledger again.
	}
	return h.check
}

// confirmedAt returns 0 unless it was.
func (c termsCheck) confirmedAt() uint64 {
	if c.confirmed {
		return c.date
	}
	return 0
}

// datesOf takes an undated source to have come at its check.
func (d *disk) datesOf(h *held) Dates {
	d.mu.Lock()
	defer d.mu.Unlock()
	if h.isDated() {
		return h.Dates
	}
	return Dates{h.check.date, h.check.date, h.check.date}
}
