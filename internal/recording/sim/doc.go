// Package sim follows every frame of a recorded channel from its sender to the store, through seeded faults and orders. It has only tests.
//
// These are the real ones: intake with its uploads and its push protocol, a gateway's registry and its keeper of sources, the recorders
// with their keepers, the rosters, and the state machines of the money group and of each cell's playlists.
// Raft, the workers, a gateway's pipeline, the history of broadcasts and the store's bucket are models.
//
// Each frame must end up in the channel's recordings exactly once, unless an order forbids it, and then never.
package sim
