package segmentstore

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	heldBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_store_held_bytes", Help: "Memory in segments that this gateway holds."})
	cachedBytes = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_store_cached_bytes", Help: "Memory in bytes that are kept only for viewers."})
	cutOff = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_hls_cut_off_total", Help: "Slow downloads of segments that were cut off, to free their memory for newer ones."})
	singleCopies = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_store_single_copy_segments", Help: "Listed segments here for which no second holder can be found."})
	copyFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_store_copy_failures_total", Help: "New segments that no second gateway took."})
	sameZoneCopies = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_store_same_zone_copies_total", Help: "New segments whose second copy is in this gateway's own zone, because no other took it."})
	earlyBytesSent = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_store_early_bytes_total", Help: "Bytes sent to a second gateway while their segment was being made."})
	earlyBytesWasted = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_store_early_bytes_wasted_total", Help: "Those of tombola_store_early_bytes_total that were then not used."})
	repairs = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_store_repairs_total", Help: "Segments copied again after their other holder was lost."})
	slowPeers = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_store_slow_peers_total", Help: "Requests that stopped waiting on a silent or slow gateway."})
	fetchedBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_store_fetched_bytes_total", Help: "Bytes fetched from other gateways for viewers."})
	fetchesMissed = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_store_fetches_missed_total", Help: "Fetches that no gateway could answer."})
)
