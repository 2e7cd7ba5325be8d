// Package sim tests the money group, one or two cells and their gateways together, on a simulated clock and network.
//
// These are real: the money, playlist, cell and standby state machines, the cell's server and its exchanger, the emptying of a lost
// cell, and each gateway's registry and payer. Raft is a log that loses its leader or its quorum, since internal/raft/sim tests the real one.
// The ledger's handlers and a segment's path through a gateway are short models of those in packages ledger and pipeline.
//
// A seed fixes the whole run, down to the order in which goroutines wake at one instant. Any change to the code gives it another run.
// See simulating-cells.md and replaying-the-cells-simulation.md, in journal/decisions/ledger.
package sim
