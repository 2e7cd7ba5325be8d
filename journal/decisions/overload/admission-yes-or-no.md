# Admission says yes or no

Replaced in part by [admission-pace](admission-pace.md).

## The problem

[The first controller](admission.md) gave each channel a level, and so trimmed ladders beside the scheduler, seconds late. It ignored a link under 200 Mbit/s, took a failover for new load, and swung:
461, 229, 374 and 215 channels in one earlier trial, not repeated. With the scheduler trimming, its levels, its rule for waking and its refusal of single segments could go.

## The design

| Question | Options | Chosen |
|---|---|---|
| Is a channel new? | Whether it calls start; the publisher's word; its playlist | Its playlist shows four listed segments. A reconnect calls start, and a refused newcomer moves just as a failover does. The gateway reads the playlist for the ladder anyway |
| What about a mover where a shortage is proven? | Let it in, and trim; judge it as new | As new. It is most likely one that another gateway has just sent away |
| After a pause, each segment has been sent to three gateways | A rule for waking; count later | A mover counts only once it has a position here |
| When is a resource short? | A smoothed delay with tallies; the least delay of the last five readings | The least, as in CoDel. One pause cannot move it |
| How do the link and memory trim? | Levels; one share of the bytes, for the scheduler | The share |

## What went wrong on the way

The simulation in `admission/world_test.go` found the first four. Runs were single, on shared machines.

| Symptom | Cause | Change |
|---|---|---|
| 96 channels fitted and were cut to 60 | It cut again while the backlog drained slowly | No cut while the delay is below that of the last |
| A sawtooth of 5% every 28 s | The probe was as fast after the tenth cut as after the first | Each shortage slows it, to a period of about 60 s |
| Established channels were trimmed every 30 s | A link 4% too full took 10 s to be late, and the excess had become established | Nobody is established while the link is not calm |
| One channel of five on a narrow link took a minute to return | The probe was a share of the limit | It is at least that share of four channels |
| Cuts of 40% with half of the cores free | The scheduler's lag summed late turns up to a second | Only the wait of a real message counts |
| A link of 100 Mbit/s read 770 | One copy went through in a burst | The best median of three |
| The delay of a full link read 0 every other second | Peers that answered late counted as silent, which cleared the samples | Silent means not a byte for a second |
| Five slow senders shut an idle gateway | With no floor, late sources alone could make a link late | They count by account, and only while no copy has been on time for 3 s |
| A gateway with 7 channels on a link for 4 read no delay, while its neighbour cut to one | Its link was full inwards, and it timed only the copies that left | It times those that arrive too |
| A starved gateway shed almost nothing for 35 s, and the run had 10,038 gaps | Its delay went between 30 and 600 ms, so the least of five readings was seldom harmful | For CPU, a harmful mean over 6 s cuts too |
| A channel that was sending was sent away for memory | Broadcasts that had only started counted as typical, and were older | Those go first |
| With real video, 0.16 to 0.67 of what fits was whole | Shared credit seems free whenever the other gateway is between two segments | The least of five readings, less 5% for checks. With a change to the scheduler's trim, the median of seven runs was 0.82 |
| Three gateways each took all of the fleet's free credit | Each sees it as its own | Two fifths for each reading |

Second copies were queued again after 3 s, and sent to the next peer after 1.5 s, which on one's own full link only added bytes. A copy is now queued once, and not at all behind a queue that is longer than its time left.

## Results

Single runs on 8-core virtual machines. Other parts changed between the two columns too.

| Scenario | Before this controller | With it |
|---|---|---|
| `narrow-gateways`: gaps of 280; pay ratio | 132; 1.92 | 2, 2, 7 and 13; 1.07 to 1.16 |
| `ledger-blackout`: refused of 42,000 | 8,734 | 0 to 115 |
| `real-video-capacity`: whole, of what fits | 0.43 | 0.88 at best, but see above |

`flood` is not solved. It either refuses a few hundred segments of newcomers and stalls nobody, or refuses under a hundred, and those on air wait 2 to 5 s. The machine is about 80% busy before the flood.

A gateway on four of those cores kept about 750 of 2,000 channels, which is what four cores carry there. On seven, the last two runs had 0 and 3 gaps, but refused 68% and 46% of segments. An earlier one, on a faster machine, refused 11%.

A gateway cannot tell its own full link from that of its only peer, since a copy crosses both. Late sources would tell them apart, but in a trace they were only 10 to 160 ms late while copies were 100 to 250 ms late, and as late without.

On 60 real hosts, a third of the gateways refused some starts for their link during the ramp, with 5 to 46 channels. One copy's speed is a low estimate of a fast, distant link, and demand may pass it only slowly. The starts went elsewhere or later.

## Advice to move

On those hosts a few gateways had drawn few workers, and trimmed all run long while the network was half idle: 402 of 115,200 segments lacked a rendition.
Refusing the channel with a referral would lose segments whenever the peer refused too. So a partial reply only names a peer with room, for two channels a second. The publisher goes there at its next segment, and comes home if it is refused.
In two local runs that lost most workers, 30 and 54 channels moved with no gap and no refusal. Their workers fell differently from run to run, so they show no gain by themselves. With 170 channels trimmed, two a second is slow. A faster rate would overshoot, since a mover shows in its new gateway's headroom only after seconds.

## The mechanisms that are left

Admission; the scheduler's trim; workers' credit; the budget for bytes in transit; the store's reservations; the readers' queue; the limit on connections; and a refused publisher's wait.
One loop polls other gateways, where two did. One clock, `Governor.Awake`, leaves out the process's pauses for senders, the money group and peers. The playlist client and the store's links still count their own ticks.

## What each mechanism bounds

| Mechanism | Bounds |
|---|---|
| Admission | The channels on air |
| The scheduler's trim | The renditions of those channels |
| Workers' credit | The jobs that each worker holds |
| The memory budget | Bytes on their way in |
| The store's reservations | Bytes that wait to be listed, or are listed |
| The readers' queue | The CPU that viewers take |
| The limit on connections | Sockets, and their memory |
| A refused publisher's wait | What a refusal costs |

## Accounts with different rate caps

If the channels under a lower cap take four fifths of the workers that they can pay, and no dearer part is as full, only those workers count, and they are left to those channels.
A channel whose account pays for dearer ones is then admitted against those, and is trimmed or sent away only when those are short.
