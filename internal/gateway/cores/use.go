package cores

import "time"

// useOver is long enough for the kernel's counts of idle time, which move by 10 ms.
const useOver = 500 * time.Millisecond

// A Use says how busy the process has been lately, in cores.
type Use struct {
	// Cores is the most that it may run on. Used is what it has kept busy, and Free what it could have had as well, beside other programs.
	Cores, Used, Free float64
}

// Busy returns the share of the CPU that the process could have had, and took.
func (u Use) Busy() float64 { return u.Used / max(u.Used+u.Free, 0.01) }

// A useMeter sums up samples into a Use.
type useMeter struct {
	Use
	span, cpu    time.Duration
	idle, waited float64
}

func (m *useMeter) observe(s sample) {
	if m.span, m.cpu = m.span+s.span, m.cpu+s.cpu; m.span < useOver {
		return
	}
	m.Used = m.cpu.Seconds() / m.span.Seconds()
	m.Free = max(m.Cores-m.Used, 0)
	if idle, waited, ok := readKernel(); ok {
		free := (idle - m.idle) / m.span.Seconds()
		// Programs of a lower priority leave no idle time, but give way. That holds until the process waits for a core as long as it runs.
		if wait := waited - m.waited; wait > 0 {
			free = max(free, m.Used*(m.cpu.Seconds()/wait-1)/2)
		}
		m.Free, m.idle, m.waited = min(m.Free, max(free, 0)), idle, waited
	}
	m.span, m.cpu = 0, 0
}
