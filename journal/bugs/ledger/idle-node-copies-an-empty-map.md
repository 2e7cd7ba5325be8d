# An idle node copied an empty map fifty times a second

An outside test found it: with 60,000 recorded channels, a restarted follower used 0.4 cores, and not 0.07.

The node passes each channel's orders to its playlist group, from a map that it copies every 20 ms. A restart puts every channel in that map, and Go's maps never shrink, so the empty map cost as much to copy as the full one.
The map is now dropped when it is empty. `TestAForwarderThatHasCaughtUpCopiesNothing` counts the allocations.
