// Package sim tests the money group, one or two cells and their gateways together, on a simulated clock and network.
//
// These are real: the money, playlist, cell and standby state machines, the cell's server and its exchanger, the emptying of a lost
// cell, and each gateway's registry and payer. Raft is a log that loses its leader or its quorum, since internal/raft/sim tests the real one.
// The ledger's handlers and a segment's path through a gateway are short models of those in packages ledger and pipeline.
//
// A seed fixes the network's shape and its faults, but not the order in which goroutines wake at one instant.
// So a failed seed may have to be run a few times. See journal/decisions/ledger/simulating-cells.md.
package sim
