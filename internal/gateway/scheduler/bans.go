package scheduler

import "time"

// LastDeparture is the latest that any attempt so far may be given to the kernel.
func (s *Scheduler) LastDeparture() time.Time { return s.freshUntil.Add(leaveWithin) }
