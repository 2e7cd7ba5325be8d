// Package load holds a benchmark of whole ledger nodes, a process each, under the playlist traffic of a large network.
package load
