package admission

import "time"

// With under fewestWaiting segments waiting, their number is chance.
const fewestWaiting = 4

// MeanWait returns how long segments now wait from their last byte to their decision, or 0 if too few are waiting to tell.
func (c *Controller) MeanWait() time.Duration {
	waiting := int(c.Unlisted.Load())
	if waiting < fewestWaiting {
		return 0
	}
	return meanWait(waiting, new(c.Status()))
}
