package console

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/admin/vitals"
)

// tables says how each list is searched and sorted. web/console/tables.js says how it looks.
var tables = map[string]table{
	"channels": list[status.Channel]{
		rows: func(s *status.Summary) []status.Channel { return s.Channels },
		names: names[status.Channel]{
			"condition": func(r status.Channel) string { return r.Condition },
			"state":     status.Channel.State,
			"name":      func(r status.Channel) string { return r.Name },
			"account":   func(r status.Channel) string { return r.Account },
		},
		troubled: func(r status.Channel) bool { return r.Condition != "" },
		columns: columns[status.Channel]{
			"name":          by(func(r status.Channel) string { return r.Name }),
			"account":       by(func(r status.Channel) string { return r.Account }),
			"live":          by(func(r status.Channel) string { return strconv.FormatBool(r.Live) }),
			"viewers":       by(func(r status.Channel) uint32 { return r.Viewers }),
			"next_position": by(func(r status.Channel) uint64 { return uint64(r.Next) }),
			"listed":        by(func(r status.Channel) uint64 { return r.Listed }),
			"gaps":          by(func(r status.Channel) uint32 { return r.Gaps }),
		},
	},
	"accounts": list[status.Account]{
		rows: func(s *status.Summary) []status.Account { return s.Accounts },
		names: names[status.Account]{
			"name":  func(r status.Account) string { return r.Name },
			"state": status.Account.State,
		},
		troubled: func(r status.Account) bool { return lasts(r) < lowFunds.Seconds() },
		columns: columns[status.Account]{
			"name":          by(func(r status.Account) string { return r.Name }),
			"live_channels": by(func(r status.Account) int { return r.Live }),
			"deposit":       by(func(r status.Account) uint64 { return r.Deposit }),
			"standby":       by(func(r status.Account) uint64 { return *cmp.Or(r.Standby, new(uint64)) }),
			"reserve":       by(func(r status.Account) uint64 { return r.Reserve }),
			"escrow":        by(func(r status.Account) uint64 { return r.Escrow }),
			"paid":          by(func(r status.Account) uint64 { return r.Paid }),
			"repaid":        by(func(r status.Account) uint64 { return r.Repaid }),
			"owed":          by(func(r status.Account) uint64 { return r.Owed }),
			"rate_cap":      by(func(r status.Account) uint32 { return r.RateCap }),
			"cost_per_hour": by(func(r status.Account) uint64 { return r.PerHour }),
			"lasts_seconds": by(lasts),
		},
	},
	"operators": list[status.Operator]{
		rows: func(s *status.Summary) []status.Operator { return s.Operators },
		names: names[status.Operator]{
			"name": func(r status.Operator) string { return r.Name },
		},
		columns: columns[status.Operator]{
			"name":         by(func(r status.Operator) string { return r.Name }),
			"active":       by(func(r status.Operator) int { return r.Active }),
			"connected":    by(func(r status.Operator) int { return r.Connected }),
			"on_probation": by(func(r status.Operator) int { return r.Probation }),
			"retired":      by(func(r status.Operator) int { return r.Retired }),
			"banned":       by(func(r status.Operator) int { return r.Banned }),
			"bonded":       by(func(r status.Operator) uint64 { return r.Bonded }),
			"won":          by(func(r status.Operator) uint64 { return r.Won }),
			"held":         by(func(r status.Operator) uint64 { return r.Held }),
			"balance":      by(func(r status.Operator) uint64 { return r.Balance }),
		},
	},
	"workers": list[status.Worker]{
		troubled: func(r status.Worker) bool { return r.Standing == "active" && r.Gateways == 0 || r.IdleCause != "" },
		rows:     func(s *status.Summary) []status.Worker { return s.Workers },
		names: names[status.Worker]{
			"key":      func(r status.Worker) string { return r.Key.String() },
			"operator": func(r status.Worker) string { return r.Operator },
			"standing": func(r status.Worker) string { return r.Standing },
			"state":    status.Worker.State,
			"engine":   func(r status.Worker) string { return r.Engine },
		},
		columns: columns[status.Worker]{
			"operator":       by(func(r status.Worker) string { return r.Operator }),
			"standing":       by(status.Worker.State),
			"gateways":       by(func(r status.Worker) int { return r.Gateways }),
			"probation_jobs": by(func(r status.Worker) uint32 { return r.Probation }),
			"rate":           by(func(r status.Worker) uint32 { return r.Rate }),
			"bond":           by(func(r status.Worker) uint64 { return r.Bond }),
			"won":            by(func(r status.Worker) uint64 { return r.Won }),
		},
	},
	"convictions": list[status.Conviction]{
		rows: func(s *status.Summary) []status.Conviction { return s.Convictions },
		names: names[status.Conviction]{
			"worker":   func(r status.Conviction) string { return r.Worker },
			"operator": func(r status.Conviction) string { return r.Operator },
			"channel":  func(r status.Conviction) string { return r.Channel },
			"state":    func(r status.Conviction) string { return r.State },
		},
		columns: columns[status.Conviction]{
			"operator":    by(func(r status.Conviction) string { return r.Operator }),
			"age_seconds": by(func(r status.Conviction) uint64 { return r.AgeSeconds }),
			"channel":     by(func(r status.Conviction) string { return r.Channel }),
			"state":       by(func(r status.Conviction) string { return r.State }),
			"held":        by(func(r status.Conviction) uint64 { return r.Held }),
			"refunded":    by(func(r status.Conviction) uint64 { return r.Refunded }),
			"burnt":       by(func(r status.Conviction) uint64 { return r.Burnt }),
		},
	},
	"gateways": list[status.Gateway]{
		rows: func(s *status.Summary) []status.Gateway { return s.Gateways },
		names: names[status.Gateway]{
			"name":  func(r status.Gateway) string { return r.Name },
			"url":   func(r status.Gateway) string { return r.URL },
			"state": func(r status.Gateway) string { return cmp.Or(r.Problem, "up") },
		},
		troubled: func(r status.Gateway) bool { return r.Problem != "" },
		columns: columns[status.Gateway]{
			"name":       by(func(r status.Gateway) string { return r.Name }),
			"workers":    by(func(r status.Gateway) int { return r.Workers }),
			"held_bytes": by(func(r status.Gateway) uint64 { return r.HeldBytes }),
			"rate":       by(func(r status.Gateway) float64 { return r.LastMinute.PerSecond }),
			"p999":       by(func(r status.Gateway) int { return cmp.Or(r.LastMinute.Wait, &vitals.Percentiles{}).P999 }),
			"gaps":       by(func(r status.Gateway) uint64 { return r.LastMinute.Gaps }),
		},
	},
	"recorders": list[status.Recorder]{
		rows: func(s *status.Summary) []status.Recorder { return s.Recorders },
		names: names[status.Recorder]{
			"name":    func(r status.Recorder) string { return r.Name },
			"address": func(r status.Recorder) string { return r.Address },
			"state":   func(r status.Recorder) string { return cmp.Or(r.Problem, "up") },
		},
		troubled: func(r status.Recorder) bool { return r.Problem != "" && r.Problem != status.Unknown },
		columns: columns[status.Recorder]{
			"name":           by(func(r status.Recorder) string { return r.Name }),
			"channels":       by(func(r status.Recorder) uint32 { return r.Channels }),
			"behind_seconds": by(func(r status.Recorder) uint64 { return r.BehindSeconds }),
			"spooled_bytes":  by(func(r status.Recorder) uint64 { return r.SpooledBytes }),
		},
	},
	"ingest": list[status.Ingest]{
		rows: func(s *status.Summary) []status.Ingest { return s.Ingests },
		names: names[status.Ingest]{
			"name":  func(r status.Ingest) string { return r.Name },
			"host":  func(r status.Ingest) string { return r.Host },
			"state": func(r status.Ingest) string { return cmp.Or(r.Problem, "up") },
		},
		troubled: func(r status.Ingest) bool { return r.Problem != "" && r.Problem != status.Unknown },
		columns: columns[status.Ingest]{
			"name":     by(func(r status.Ingest) string { return r.Name }),
			"encoders": by(func(r status.Ingest) int { return r.Encoders }),
		},
	},
	"referees": list[status.Referee]{
		rows: func(s *status.Summary) []status.Referee { return s.Referees },
		names: names[status.Referee]{
			"name":  func(r status.Referee) string { return r.Name },
			"state": func(r status.Referee) string { return cmp.Or(r.Problem, "up") },
		},
		troubled: func(r status.Referee) bool { return r.Problem != "" && r.Problem != status.Unknown },
		columns: columns[status.Referee]{
			"name":     by(func(r status.Referee) string { return r.Name }),
			"gateways": by(func(r status.Referee) int { return r.Gateways }),
		},
	},
	"releases": list[status.NodeRelease]{
		rows: (*status.Summary).Releases,
		names: names[status.NodeRelease]{
			"name":    func(r status.NodeRelease) string { return r.Name },
			"role":    func(r status.NodeRelease) string { return r.Role },
			"release": func(r status.NodeRelease) string { return strings.ToLower(r.Release) },
		},
		troubled: func(r status.NodeRelease) bool { return r.Mismatch != "" },
		columns: columns[status.NodeRelease]{
			"name":          by(func(r status.NodeRelease) string { return r.Name }),
			"release":       by(func(r status.NodeRelease) string { return r.Release }),
			"knows_version": by(func(r status.NodeRelease) uint32 { return r.Knows }),
		},
	},
	"cells": list[status.Cell]{
		rows:     func(s *status.Summary) []status.Cell { return s.Cells },
		names:    names[status.Cell]{"number": func(r status.Cell) string { return strconv.FormatUint(uint64(r.Number), 10) }},
		troubled: status.Cell.Troubled,
		columns: columns[status.Cell]{
			"number":         by(func(r status.Cell) uint32 { return r.Number }),
			"active_workers": by(func(r status.Cell) int { return r.Workers }),
			"channels":       by(func(r status.Cell) int { return r.Channels }),
			"live_channels":  by(func(r status.Cell) int { return r.Live }),
		},
	},
	"ledger": list[status.LedgerNode]{
		rows: func(s *status.Summary) []status.LedgerNode { return s.ReplicaNodes() },
		names: names[status.LedgerNode]{
			"name":    func(r status.LedgerNode) string { return r.Name },
			"address": func(r status.LedgerNode) string { return r.Address },
			"state":   func(r status.LedgerNode) string { return cmp.Or(r.Problem, "up") },
		},
		troubled: func(r status.LedgerNode) bool { return r.Problem != "" },
		columns: columns[status.LedgerNode]{
			"name":            by(func(r status.LedgerNode) string { return r.Name }),
			"round":           by(func(r status.LedgerNode) uint64 { return r.Round }),
			"disk_free_bytes": by(func(r status.LedgerNode) uint64 { return r.DiskFreeBytes }),
		},
	},
}

func lasts(a status.Account) float64 {
	if a.Dry {
		return 0
	} else if a.LastsSeconds == nil {
		return math.Inf(1)
	}
	return float64(*a.LastsSeconds)
}
