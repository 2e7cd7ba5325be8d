package lab

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// meterMachine records what this host's cores, disks and interfaces have done, at the edge of each window of the load.
func (h *Host) meterMachine(ctx context.Context) error {
	for at := time.Duration(0); runtime.GOOS == "linux" && h.clock.Sleep(ctx, min(at, h.Plan.Duration)); at += scenario.Seconds(h.Plan.WindowS) {
		e, err := h.readMachine()
		if err != nil {
			return err
		}
		if h.record.Write(e); at >= h.Plan.Duration {
			break
		}
	}
	return nil
}

func (h *Host) readMachine() (*record.Machine, error) {
	fs, fsErr := procfs.NewDefaultFS()
	self, selfErr := procfs.Self()
	if err := errors.Join(fsErr, selfErr); err != nil {
		return nil, err
	}
	stat, statErr := fs.Stat()
	devices, devicesErr := self.NetDev()
	snmp, snmpErr := self.Snmp()
	if err := errors.Join(statErr, devicesErr, snmpErr); err != nil {
		return nil, err
	}
	e := &record.Machine{Host: uint16(h.Index), At: h.clock.Now(), ResentPackets: uint64(*snmp.RetransSegs)}
	for _, device := range devices {
		e.SentBytes = max(e.SentBytes, device.TxBytes) // A sum would count a tunnel's bytes twice.
	}
	for _, core := range h.cores {
		c := stat.CPU[int64(core)]
		e.User += scenario.Seconds(c.User + c.Nice)
		e.Kernel += scenario.Seconds(c.System + c.IRQ + c.SoftIRQ)
		e.Stolen += scenario.Seconds(c.Steal)
		e.Disk += scenario.Seconds(c.Iowait)
		e.Idle += scenario.Seconds(c.Idle)
	}
	e.CoreWait, e.DiskWait = pressure(fs, "cpu"), pressure(fs, "io")
	return e, nil
}

// pressure is 0 if the kernel was built or started without it.
func pressure(fs procfs.FS, resource string) time.Duration {
	stats, err := fs.PSIStatsForResource(resource)
	if err != nil {
		return 0
	}
	return time.Duration(stats.Some.Total) * time.Microsecond
}
