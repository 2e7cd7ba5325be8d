package playlink

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// On ledger nodes.
var (
	commandsApplied = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_commands_total", Help: "Playlist commands that this node committed as leader.",
	})
	changesPushed = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_changes_pushed_total", Help: "Changes of a playlist that this node sent to a gateway.",
	})
	readIndexesTaken = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_read_indexes_total", Help: "Read index requests that this node took from gateways.",
	})
	opensHeld = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_opens_held_total", Help: "Leases and opens that had to wait, because another gateway was working on the segment.",
	})
	leasesRefused = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_leases_refused_total", Help: "Segments that this node refused as leader, because their channels were past its cut-off.",
	})
	refusing = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_playlist_refusing_channels", Help: "1 while this node leads with too little CPU for all channels, and has the newest refused.",
	})
	commitSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "tombola_playlist_commit_seconds", Help: "Time from proposing a playlist log entry to applying it.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 12),
	})
)

// On gateways.
var (
	readIndexesSent = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_barriers_total", Help: "Read index requests that this gateway sent.",
	})
	slowOpens = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_slow_opens_total", Help: "Further commands for a leased segment, because it ended off time, was slow to be decided, or its lease was in doubt.",
	})
	decisionsRefused = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_taken_over_total", Help: "Decisions of this gateway that were refused, because another had taken the segment over.",
	})
	leaderChanges = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_leader_changes_total", Help: "Times that this gateway took up a playlist group's leader.",
	})
	outages = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_outages_total", Help: "Times that this gateway gave up waiting for a playlist group's leader.",
	})
	fetchesSent = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_home_fetches_total", Help: "Requests for a playlist that this gateway sent to another, which is its relay.",
	})
	relaysBypassed = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_playlist_home_bypasses_total", Help: "Reads that this gateway took to the leader, because no relay answered.",
	})
	watchedChannels = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_playlist_watched_channels", Help: "Playlists of which this gateway keeps a current copy.",
	})
)
