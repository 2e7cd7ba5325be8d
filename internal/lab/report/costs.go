package report

import (
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// Costs come from the operating system.
type Costs struct {
	GatewayCPUS            Number `json:"gateway_cpu_s"`
	GatewayCores           Number `json:"gateway_cores"`
	GatewayPeakRSSMB       Number `json:"gateway_peak_rss_mb"`
	GatewayUsPerJob        Number `json:"gateway_us_per_job"`
	ChannelsPerGatewayCore Number `json:"channels_per_gateway_core"`
	GatewayMsPerSegment    Number `json:"gateway_ms_per_segment"`
	FloorMsPerSegment      Number `json:"floor_ms_per_segment"`
	GatewayCPUOverFloor    Number `json:"gateway_cpu_over_floor"`
	LedgerCPUS             Number `json:"ledger_cpu_s"`
	LedgerCores            Number `json:"ledger_cores"`
	LedgerPeakRSSMB        Number `json:"ledger_peak_rss_mb"`
	LedgerUsPerJob         Number `json:"ledger_us_per_job"`
	RecorderCores          Number `json:"recorder_cores"`
	RecorderPeakRSSMB      Number `json:"recorder_peak_rss_mb"`
	WorkerCores            Number `json:"worker_cores"`
	AudienceCores          Number `json:"audience_cores"`
	IngestCores            Number `json:"ingest_cores"`
	IngestPeakRSSMB        Number `json:"ingest_peak_rss_mb"`
	// RSSMB has the largest node of each role, in each tenth of the run.
	RSSMB map[string][]Number `json:"rss_mb"`
}

func (f *facts) costs(wholeSegments, jobs int) Costs {
	const mb, tenths = 1e6, 10
	cpu, peak, last := map[string]time.Duration{}, map[string]uint64{}, map[[2]string]*record.Usage{}
	c := Costs{RSSMB: map[string][]Number{scenario.RoleGateway: make([]Number, tenths), scenario.RoleLedger: make([]Number, tenths)}}
	for _, u := range f.usage {
		peak[u.Role] = max(peak[u.Role], u.PeakRSS)
		if u.At < 0 {
			continue
		}
		if before := last[[2]string{u.Role, u.Node}]; before != nil {
			cpu[u.Role] += u.CPU - before.CPU
		}
		last[[2]string{u.Role, u.Node}] = u
		if series := c.RSSMB[u.Role]; series != nil {
			i := min(u.At*tenths/f.plan.Duration, tenths-1)
			series[i] = max(series[i], Number(u.RSSBytes/mb))
		}
	}
	gateway, ledger := cpu[scenario.RoleGateway], cpu[scenario.RoleLedger]+cpu[scenario.RoleCell]
	c.GatewayCPUS, c.LedgerCPUS = ratio(gateway, time.Second), ratio(ledger, time.Second)
	c.GatewayCores, c.LedgerCores = ratio(gateway, f.plan.Duration), ratio(ledger, f.plan.Duration)
	c.WorkerCores, c.AudienceCores = ratio(cpu["worker"], f.plan.Duration), ratio(cpu["audience"], f.plan.Duration)
	c.IngestCores, c.IngestPeakRSSMB = ratio(cpu["ingest"], f.plan.Duration), Number(peak["ingest"]/mb)
	c.GatewayPeakRSSMB, c.LedgerPeakRSSMB = Number(peak[scenario.RoleGateway]/mb), Number(max(peak[scenario.RoleLedger], peak[scenario.RoleCell])/mb)
	c.RecorderCores, c.RecorderPeakRSSMB = ratio(cpu[scenario.RoleRecorder], f.plan.Duration), Number(peak[scenario.RoleRecorder]/mb)
	c.GatewayUsPerJob, c.LedgerUsPerJob = ratio(gateway.Microseconds(), jobs), ratio(ledger.Microseconds(), jobs)
	// A channel is a whole ladder listed every two seconds.
	c.ChannelsPerGatewayCore = ratio(2*jobs, renditions*c.GatewayCPUS)
	c.GatewayMsPerSegment, c.FloorMsPerSegment = ratio(gateway.Microseconds(), 1000*wholeSegments), unknown
	if f.floor != nil {
		c.FloorMsPerSegment = ratio(f.floor.CPU, time.Millisecond)
	}
	c.GatewayCPUOverFloor = c.GatewayMsPerSegment / c.FloorMsPerSegment
	return c
}

// coresByWindow shares out the CPU between two readings of a node by time, since a starved lab reads late.
func (f *facts) coresByWindow(windows int) []map[string]Number {
	cores, last := make([]map[string]Number, windows), map[[2]string]*record.Usage{}
	for i := range cores {
		cores[i] = map[string]Number{}
	}
	length := scenario.Seconds(f.plan.WindowS)
	for _, u := range f.usage {
		before := last[[2]string{u.Role, u.Node}]
		if last[[2]string{u.Role, u.Node}] = u; before == nil || u.At <= before.At {
			continue
		}
		for i := max(0, before.At/length); int(i) < windows && i*length < u.At; i++ {
			from, until := i*length, min((i+1)*length, f.plan.Duration)
			shared := max(0, min(until, u.At)-max(from, before.At))
			cores[i][u.Role] += ratio(u.CPU-before.CPU, u.At-before.At) * ratio(shared, until-from)
		}
	}
	return cores
}

// Overload covers the seconds in which the plan asked for more than the workers' cores can do.
type Overload struct {
	Seconds    int    `json:"seconds"`
	PeakDemand Number `json:"peak_demand"`
	// ListedOverCapacity counts renditions, against those of whole ladders that the workers could make.
	// ServedOverCapacity weighs each by its service time.
	ListedOverCapacity Number `json:"listed_over_capacity"`
	ServedOverCapacity Number `json:"served_over_capacity"`
	// RecoveryS is from its end to the last second in which over 1% of segments waited twice their floor.
	RecoveryS Number `json:"recovery_s"`
}

func overload(plan *scenario.Plan, t *tally) Overload {
	var capacity Number // in service time for each second
	for _, w := range plan.Workers {
		if !w.Referee {
			capacity += Number(float64(min(w.Slots, w.Cores)) * w.Speed * float64(time.Second))
		}
	}
	var o Overload
	var sum second
	end, calm := 0, 0
	for i, s := range t.Seconds {
		// A segment lasts two seconds, so one second alone may hold all channels or none.
		demand := ratio(s.Demand+t.Seconds[max(0, i-1)].Demand, 2*capacity)
		if o.PeakDemand = max(o.PeakDemand, demand); demand > 1 {
			o.Seconds, end = o.Seconds+1, i+1
			sum.add(s)
		}
		if s.Slow*100 > s.Segments {
			calm = i + 1
		}
	}
	capacity *= Number(o.Seconds)
	o.ServedOverCapacity = ratio(sum.Served, capacity)
	o.ListedOverCapacity = ratio(sum.Seen, renditions*sum.Segments) * ratio(sum.Demand, capacity)
	if o.RecoveryS = Number(max(0, calm-end)); o.Seconds == 0 || calm == len(t.Seconds) {
		o.RecoveryS = unknown
	}
	return o
}
