package record

import "github.com/tombola-live/tombola/proof/canon"

// A Machine is the kernel's account of one host, at the edge of a window. Every field after At only grows.
type Machine struct {
	// Host is its place in the run's list, and 0 on one machine.
	Host uint16
	At   Time
	// These five share out the time of the run's cores. Kernel includes interrupts, and Disk is idle time with a disk request pending.
	User, Kernel, Stolen, Disk, Idle Time
	// CoreWait and DiskWait are how long some thread of the machine has waited for a core, and for a disk.
	CoreWait, DiskWait Time
	// SentBytes is that of the busiest interface, and ResentPackets counts TCP's.
	SentBytes, ResentPackets uint64
}

// Fields implements canon.Value.
func (e *Machine) Fields(c *canon.Codec) {
	canon.U16(c, &e.Host)
	times(c, &e.At, &e.User, &e.Kernel, &e.Stolen, &e.Disk, &e.Idle, &e.CoreWait, &e.DiskWait)
	canon.U64(c, &e.SentBytes)
	canon.U64(c, &e.ResentPackets)
}
