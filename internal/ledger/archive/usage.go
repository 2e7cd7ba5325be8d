package archive

import (
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
)

// usageEvery is how much usage a restore can lose. At 6,000 channels, the samples take about 40 kB/s.
const usageEvery = 5 * time.Second

// A usageSampler finds the totals that have changed, and by how much. See journal/decisions/ledger/usage-across-restores.md.
type usageSampler struct {
	read func() (life int64, totals []*moneyv1.Batch_Usage)
	// last is nil before the first sample.
	last map[channelHour]*moneyv1.Batch_Usage
	// newestHours has each channel's highest in the last sample.
	newestHours map[string]uint32
}

type channelHour struct {
	channel string
	hour    uint32
}

// sample returns a batch with nothing but usage. It is empty if nothing has changed.
func (s *usageSampler) sample() *moneyv1.Batch {
	life, totals := s.read()
	batch := &moneyv1.Batch{}
	if life == 0 {
		return batch
	}
	last, newestHours := s.last, s.newestHours
	s.last, s.newestHours = make(map[channelHour]*moneyv1.Batch_Usage, len(last)), make(map[string]uint32, len(newestHours))
	for _, total := range totals {
		at := channelHour{total.Channel, total.Hour}
		s.last[at], s.newestHours[at.channel] = total, max(s.newestHours[at.channel], at.hour)
		before := last[at]
		if total.Ms == before.GetMs() {
			continue
		}
		// An hour that the last sample lacks began at 0, unless a wrong clock has brought an old one back.
		if before != nil || last != nil && at.hour > newestHours[at.channel] {
			total.AddedMs, total.AddedPrice = total.Ms-min(total.Ms, before.GetMs()), total.Price-min(total.Price, before.GetPrice())
		}
		batch.Usage, batch.UsageLife = append(batch.Usage, total), life
	}
	return batch
}
