# Regions, and one Raft group without a quorum

## The problem

The lab's audience was in one place, so a far gateway's broadcasters and viewers paid a distance that real ones would not.
And no fault could stop the money group alone: all groups share one link, so a cut stops them all.

## Muting a group

| Option | Verdict |
|---|---|
| A signal that stalls the money group's calls, in `tombola` | An experiment used it. It puts misbehaviour in the released program, and Raft never loses its quorum |
| A build tag | Not tried. It needs a hook in the product's source |
| **The lab builds a program for the run, with one line edited** | Chosen. `wrong-clock` did so already, and both now share the code. A unit test compiles the edit |

The edited node drops one group's messages while a file names that group.

One run of `outage-money` on three cores, cut down to 20 channels and 35 s, muted the money group for 10 s. Of 353 segments, 37 were gaps
and 10 lacked renditions. No audit rule broke. **The audit takes a muted node for one with any fault,** so it also forgives the groups that
were not muted. It cannot yet show that those go on. `outage-one-group` and `region-lost` have been planned, but not run in this form.

## Regions

One run of `regions` on three cores, cut down to 15 s, with the leaders in the east:

| Region | Round trip to the east | Median wait | Target |
|---|---|---|---|
| East | | 174 ms | 130 ms |
| West | 70 ms | 250 ms | 130 ms |
| Asia | 140 ms | 384 ms | 220 ms |

All 365 segments were whole, and all three targets were missed. The commit took 144 ms on average. Between sites, gateways served each other 26 MB, sent workers 25 MB, and got 20 MB from them.
Other work shared those cores, and the lab held 0.4% of the packets too long, so take these as rough.
