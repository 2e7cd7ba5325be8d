# The runs behind the manual's figures for version 8

**The problem.** Most of [the manual's figures](../../../docs/reference/performance.md) were of version 7. Hosts differ in speed, and take CPU away in bursts, so only runs in turn compare versions.

**Method.** Each block of runs had a fresh AMD EPYC virtual machine of 32 cores. Each build ran under its own lab, with seeds that nothing was tuned to.
Small scenarios ran side by side, each in a network namespace and on cores of its own. No run's record was kept, so no finding below is traced.

## A slow node, in turn with the last release

| p99 in ms, unless stated | `6ed46092` | `c17b58e9` |
|---|---|---|
| `stutter-gateway` | 613; 634; 555 | 66; 79; 57 |
| `stutter-rtmp` | 599; 622; 528 | 119; 124; 122 |
| `stutter-two-gateways` | 789; 722; 723 | 170; 338; 262 |
| `stutter-leader` | 428; 423; 431 | 137; 179; 104 |
| `stutter-narrow`; its incomplete segments | 3,250; 4,000; 2,510, with 11; 14; 12 | 294; 116; 552, with none |
| `stutter-freeze`, p99.9 | 2,510 in all | 814; 807; 818 |
| `gateway-frozen`, p99.9 until listed | 2,180; 1,890; 1,690 | 1,970; 1,720; 2,050 |
| Real 720p30, median | 85; 84; 87 | 86; 82; 86 |
| Real 1080p60, median | 101; 106; 113 | 103; 113; 118 |
| Real 1080p60, the longest of 25 | 159; 160; 184 | 236; 179; 241 |

The stutters gain far more than the runs differ. `gateway-frozen` gains nothing. 1080p60 is behind in each pair, by 2 to 7 ms at the median, on few segments.

## The reference load, in turn with the last release

| For 60 s | `6ed46092` | `e00b439e` |
|---|---|---|
| `half-kestrel`, p99 | 83; 80; 81 | 80; 82; 79 |
| Its p99.9 | 161; 184; 144 | 141; 168; 142 |
| `kestrel`, p99 | 1,120; 1,270; 303 | 760; 1,670; 2,340 |
| Its p99.9 | ∞; 1,820; 576 | 1,160; ∞; 3,790 |
| Its stalls | 964; 233; 0 | 19; 4,753; 3,948 |
| Its gateways' cores; a gateway's peak MB | 11.6 to 12.6; 1,211 to 1,512 | 12.4 to 12.8; 1,641 to 2,023 |
| Seconds stolen from it | 40; 71; 2 | 6; 14; 17 |

At half load the two are alike. At full load the new build is behind in two pairs of three, though less was stolen from it in all. So it is probably worse on a full machine.
The first version, `19020d4`, waits 416 and 415 ms at the median of `half-kestrel`, where today's waits 37 to 38. Its gateways take about half the CPU. It ran twice, for 20 s, on another machine.

## What got worse

**A ledger on one core no longer carries 100 gateways.** Every run of `many-gateways` and `many-gateways-squeezed` was incomplete from its first window, even on quiet hosts. Version 7 had [530 incomplete of 45,000](three-versions.md), with 0.96 of that core in use.
The likely cause is the calls that each gateway now makes. In one run, `ListRecorders`, `ReadCell`, `MergeBroadcasts`, `ReportAudience` and `UseStandby` were 76,000 calls beside 29,000 of `Sync`. None of the five is among the release's nine most frequent.
That is not proved: the release ran once in turn, lost a third of its CPU to the host, and collapsed too.
By a reading of the code, each gateway's client for kept sources lists recorders for ever. In a network with none, each listing is four tries of six calls. That was found too late to change.
With two cores the ledger used 1.77, and no segment was incomplete. Version 7 used 1.37.

**A starved machine loses more.** In the one quiet pair, `starved` refused 23,971 segments where the release refused 18,455. `squeezed` made 61 and 185 gaps where it made 0 and 9.
`gateway-lost` and `operator-withholds` were about equal there. In the second pair the host took 8 to 16% of the new build's CPU and about 1% of the release's, so it compares nothing.

## What fell short

- One run could last 15 minutes. `cell-cut-off` takes 26, and was not run. `cell-lost` waited 600 s for its draws, in place of 660.
- `money-outage` did not start at first, since its lab builds a program and had no network to fetch modules from. It then ran without the wait for draws, so unpaid wins were not audited.
- `kestrel` ran for 60 s, in place of 120, and only once on 24 cores.
- **`cheats-nearest` has no sound pair.** The two builds ran side by side with 1,200 channels for 365 s, while the host took 4% of the CPU, and both refused segments. The release caught 38 of 60 cheats, which published 286 wrong renditions. The new build caught 45, with 283, but made 46 gaps and broke P10 30 times.
- **A walk through the list of live channels found 1,208 of 6,000.** It came at about the moment when the load ended, which is the likely cause. It was not repeated, so a fault in paging is not ruled out.
- On starved cores, an earlier run of the pages of a channel's 1,000 broadcasts had medians of 10 to 112 ms, and 709 at worst.
- Most shocks, the cheats and `stutter-soak` ran once. In the soak, gateways' memory levelled off. The ledger's rose from 151 to 301 MB, and then by 3 MB in the last two minutes.
- Not run again: capacity with real video, rungs on demand, recorders, low latency and the sweeps. [The earlier page](three-versions.md) has the last three.

## Every run

A line has the scenario, its cores and seed, wall and stolen seconds, and the cores in use. `n` is segments, incomplete, gaps and refused; `w` the wait's p50, p99 and p99.9; and `st` stalls.
`late` is the waits over 450 ms, and those from 4 s after the first fault. `losses` is the recorded segments, their gaps, those listed but lost, those that failed a fetch, and those never served.
`cheats` is all, caught, honest convicted, wrong outputs for each, and the longest ban and finding in ms. `cores` is of gateways, ledger, workers and audience. An audit was clean unless a promise follows `BROKEN`.

```text
== In turn: 6ed46092 (old/) and c17b58e9. Four side by side.
old/stutter-gateway@8 s401 65s steal1 use2.0 n=4800,0,0,0 w=34.2/613/801 st=0
old/stutter-gateway@8 s402 64s steal9 use2.0 n=4800,0,0,0 w=34/634/809 st=0
old/stutter-gateway@8 s403 65s steal5 use1.9 n=4800,0,0,0 w=35.2/555/774 st=0
stutter-gateway@8 s401 65s steal2 use1.9 n=4800,0,0,0 w=33.4/66.1/750 st=0 late=6,0
stutter-gateway@8 s402 64s steal1 use1.9 n=4800,0,0,0 w=33.6/78.6/760 st=0 late=9,0
stutter-gateway@8 s403 65s steal1 use2.0 n=4800,0,0,0 w=33.9/56.7/519 st=0 late=5,0
old/stutter-rtmp@8 s401 66s steal0 use2.2 n=2400,0,0,0 w=69.3/599/762 st=0
old/stutter-rtmp@8 s402 64s steal8 use2.2 n=2400,0,0,0 w=73.5/622/863 st=0
old/stutter-rtmp@8 s403 63s steal1 use2.2 n=2400,0,0,0 w=67.9/528/742 st=0
stutter-rtmp@8 s401 64s steal1 use2.1 n=2400,0,0,0 w=66.3/119/514 st=0 late=7,0
stutter-rtmp@8 s402 64s steal1 use2.1 n=2400,0,0,0 w=66.3/124/826 st=0 late=12,0
stutter-rtmp@8 s403 64s steal1 use2.2 n=2400,0,0,0 w=70.4/122/410 st=0 late=1,0
old/stutter-leader@8 s401 64s steal0 use1.6 n=4800,0,0,0 w=37/428/541 st=0
old/stutter-leader@8 s402 64s steal0 use1.8 n=4800,0,0,0 w=38.3/423/450 st=0
old/stutter-leader@8 s403 64s steal0 use1.7 n=4800,0,0,0 w=38.2/431/454 st=0
stutter-leader@8 s401 64s steal0 use1.6 n=4800,0,0,0 w=33.3/137/413 st=0 late=0,0
stutter-leader@8 s402 64s steal0 use1.7 n=4800,0,0,0 w=32.7/179/436 st=0 late=2,0
stutter-leader@8 s403 64s steal0 use1.7 n=4800,0,0,0 w=33.6/104/419 st=0 late=1,0
old/stutter-two-gateways@8 s401 65s steal1 use1.8 n=4800,0,0,0 w=35.8/789/1310 st=0
old/stutter-two-gateways@8 s402 64s steal9 use1.9 n=4800,0,0,0 w=36.7/722/1270 st=0
old/stutter-two-gateways@8 s403 65s steal5 use1.8 n=4800,0,0,0 w=35.7/723/1040 st=0
stutter-two-gateways@8 s401 65s steal2 use1.8 n=4800,0,0,0 w=34.4/170/800 st=0 late=15,0
stutter-two-gateways@8 s402 64s steal1 use2.0 n=4800,0,0,0 w=35.6/338/906 st=0 late=23,0
stutter-two-gateways@8 s403 64s steal1 use2.0 n=4800,0,0,0 w=34.8/262/861 st=0 late=20,0
old/stutter-narrow@8 s401 66s steal1 use1.9 n=2400,11,11,0 w=35.5/3250/inf st=3
old/stutter-narrow@8 s402 68s steal11 use2.0 n=2400,14,14,0 w=30.5/4000/inf st=6
old/stutter-narrow@8 s403 67s steal2 use2.0 n=2400,12,8,0 w=30.8/2510/inf st=4
stutter-narrow@8 s401 66s steal2 use2.0 n=2400,0,0,0 w=28.4/294/620 st=0 late=9,9
stutter-narrow@8 s402 66s steal2 use2.0 n=2400,0,0,0 w=27.9/116/1900 st=1 late=13,13
stutter-narrow@8 s403 65s steal1 use2.0 n=2400,0,0,0 w=28.3/552/1670 st=0 late=30,30
old/stutter-freeze@8 s401 64s steal0 use1.5 n=4800,0,0,0 w=33.4/1840/2510 st=0 listed=33.2/298/827
old/stutter-freeze@8 s402 64s steal0 use1.8 n=4800,0,0,0 w=34/2220/2510 st=0 listed=33.8/308/838
old/stutter-freeze@8 s403 64s steal0 use1.7 n=4800,0,0,0 w=34.2/1990/2510 st=0 listed=34/306/922
stutter-freeze@8 s401 64s steal0 use1.6 n=4800,0,0,0 w=32.5/392/814 st=0 late=24,19 listed=32.4/299/814
stutter-freeze@8 s402 64s steal0 use1.7 n=4800,0,0,0 w=33.6/394/807 st=0 late=23,14 listed=33.5/289/807
stutter-freeze@8 s403 64s steal0 use1.7 n=4800,0,0,0 w=34.1/394/818 st=0 late=24,14 listed=34/289/818
old/gateway-frozen@8 s401 108s steal1 use5.0 n=42000,0,0,0 w=38/1980/2680 st=140 listed=37.9/1300/2180
old/gateway-frozen@8 s402 108s steal10 use5.1 n=42000,0,0,0 w=44.6/1530/2560 st=11 listed=44.5/647/1890
old/gateway-frozen@8 s403 108s steal4 use5.0 n=42000,0,0,0 w=40.9/1260/2560 st=23 listed=40.8/612/1690
gateway-frozen@8 s401 108s steal2 use5.0 n=42000,0,0,0 w=40/693/1970 st=69 listed=40/680/1970
gateway-frozen@8 s402 108s steal2 use5.1 n=42000,0,0,0 w=39.8/629/1720 st=1 listed=39.8/624/1720
gateway-frozen@8 s403 109s steal1 use5.1 n=42000,0,0,0 w=41.2/791/2050 st=73 listed=41.2/790/2050
old/stutter-everyone@8 s401 64s steal0 use1.7 n=4800,0,0,0 w=34.3/496/611 st=0
old/stutter-everyone@8 s402 64s steal0 use1.7 n=4800,0,0,0 w=35.1/501/595 st=0
old/stutter-everyone@8 s403 64s steal0 use1.7 n=4800,0,0,0 w=34.7/469/639 st=0
stutter-everyone@8 s401 64s steal0 use1.7 n=4800,0,0,0 w=33.8/492/554 st=0 late=112,92
stutter-everyone@8 s402 64s steal0 use1.7 n=4800,0,0,0 w=34.4/503/551 st=0 late=109,82
stutter-everyone@8 s403 64s steal0 use1.8 n=4800,0,0,0 w=35.9/470/527 st=0 late=63,63
 In these three, no gateway logged that it was sending its channels to others.
old/real-video-waits@8 s401 139s steal1 use4.2 n=50,0,0,0 1080p60=101/159/159,floor2037 720p30=85.4/124/124,floor1321
old/real-video-waits@8 s402 129s steal7 use4.2 n=50,0,0,0 1080p60=106/160/160,floor2252 720p30=83.9/124/124,floor1210
old/real-video-waits@8 s403 127s steal2 use4.3 n=50,0,0,0 1080p60=113/184/184,floor2373 720p30=87.2/125/125,floor1258
real-video-waits@8 s401 126s steal1 use4.2 n=50,0,0,0 1080p60=103/236/236,floor2344 720p30=86.3/127/127,floor1163
real-video-waits@8 s402 127s steal1 use4.3 n=50,0,0,0 1080p60=113/179/179,floor2147 720p30=82.4/127/127,floor1167
real-video-waits@8 s403 127s steal1 use4.3 n=50,0,0,0 1080p60=118/241/241,floor1960 720p30=85.9/128/128,floor1089

== On c17b58e9. The runs from zone-lost to operator-withholds shared their cores with a cell-lost that was waiting for draws.
cell-lost@7 s411 803s steal7 use3.1 n=27130,3202,3199,3 st=3 calm=272 meanwhile=205 suspensions.max_ms=466 BROKEN:P10x1
 P10, a source is closed only if its sender failed: gateway-2 closed channel-163 position 65 at 2m1.577s, after 875 ms, though its sender had kept up. In ms from its last byte at 2m2.522s: -1066 gateway-6 was left after 800 ms of silence; -945 gateway-2 began to buy; -917 gateway-6 failed a push of 949 ms (context canceled); -726 gateway-2 had been sent 4 results
cell-lost@8 s412 808s steal8 use3.1 n=27130,3217,3217,0 st=25 calm=85.3 meanwhile=273 suspensions.max_ms=485
cell-lost@8 s413 803s steal8 use3.4 n=27130,3199,3199,0 st=16 calm=88.9 meanwhile=201 suspensions.max_ms=412
zone-lost@7 s411 111s steal0 use2.5 n=1680,0,0,0 w=61.8/897/2930 st=15 losses=1996,0,0,20,0
zone-lost@8 s412 110s steal0 use2.4 n=1680,0,0,0 w=66.5/926/2960 st=11 losses=2006,0,0,9,0
zone-lost@8 s413 110s steal0 use2.7 n=1680,0,0,0 w=52.4/924/3020 st=17 losses=1997,0,0,14,0
region-lost@7 s411 117s steal0 use2.2 n=1680,0,0,0 w=389/2830/8320 st=53 losses=1996,0,0,8,0
region-lost@8 s412 116s steal0 use2.2 n=1680,0,0,0 w=384/2360/3370 st=40 losses=2006,0,0,8,0
region-lost@8 s413 117s steal0 use2.4 n=1680,0,0,0 w=391/2270/3340 st=47 losses=1997,0,0,7,0
regions@7 s411 78s steal2 use2.4 n=960,0,0,0 w=187/409/434 st=0 east=114 west=182 asia=281
regions@8 s412 78s steal2 use2.5 n=960,0,0,0 w=204/427/442 st=0 east=119 west=198 asia=254
regions@8 s413 77s steal2 use2.8 n=960,0,0,0 w=215/421/437 st=0 east=114 west=206 asia=254
regions-cells@7 s411 80s steal1 use2.8 n=960,0,0,0 w=64.2/95.7/109 st=0 east=48.1 west=62.3 asia=71.9
regions-cells@8 s412 80s steal1 use2.8 n=960,0,0,0 w=40.4/90.3/104 st=0 east=64.3 west=37.2 asia=41.4
regions-cells@8 s413 80s steal1 use3.0 n=960,0,0,0 w=41.2/93.1/110 st=0 east=41.6 west=41.5 asia=40.6
starved@7 s411 112s steal0 use5.5 n=70000,43615,0,43615 st=790
gateway-lost@8 s412 109s steal1 use5.9 n=42000,430,6,423 w=180/inf/inf st=1486
operator-withholds@8 s413 107s steal1 use5.7 n=24500,0,0,0 w=155/928/1280 st=112
fleet-lost@8 s411 107s steal1 use5.0 n=31500,10732,0,0 w=149/inf/inf st=26
home-uplinks@8 s411 107s steal1 use1.7 n=1050,0,0,0 w=72.3/746/1610 st=0
narrow-gateways@8 s411 105s steal1 use0.9 n=280,24,0,24 w=483/inf/inf
cheats@12 s411 710s steal29 use8.5 n=600000,209,0,209 w=62.8/447/945 st=10 cheats=60,46,0,14.3,11,0 signers_net_gain=-720000 withholders_pay_share=0.0101; groups that gained: endless 111
cheats-nearest@12 s412 704s steal23 use9.3 n=600000,142965,0,142965 w=400/inf/inf st=344 cheats=60,44,0,28.7,184,187 signers_net_gain=-359831 withholders_pay_share=0.0343 excused.P9=4; bluffing 314, endless 465, idle 65
stutter-soak@8 s411 630s steal48 use2.8 n=65212,0,0,0 w=35.7/82.7/320 st=0 late=20,15 MB every two minutes: gateway 148,194,167,188,169 ledger 151,222,276,301,304
flood@8 s411 111s steal0 use5.1 n=43000,469,0,469 w=42.9/inf/inf st=0
squeezed@8 s411 57s steal0 use4.3 n=15600,1927,107,1793 w=155/inf/inf st=1638
squeezed@8 s413 57s steal0 use4.2 n=15600,1087,113,958 w=305/inf/inf st=1887
ledger-blackout@8 s412 107s steal0 use5.5 n=42000,5409,4628,41 w=51.8/inf/inf st=1191 pay=1.09 after=44 BROKEN:P2x1
 P2, an open position is decided within 6 s: channel-895 position 12 was open by 23.255s, and was due at 21.178s, but a request to gateway-2 from 22.137s to 23.17s showed only [5, 12)
slideshow@8 s412 101s steal0 use0.7 n=1750,0,0,0 w=216/287/318 st=0 work=1.07
gateway-lost@8 s413 108s steal0 use5.0 n=42000,0,0,0 w=38.7/386/1770 st=16
crowd@4 s411 69s steal0 use2.2 n=3150,0,0,0 w=100/752/4570 st=0
full-bitrate-rtmp@8 s411 73s steal0 use2.7 n=1500,0,0,0 w=75.1/126/140 gateway_mb=3039 ms_per_segment=21.6
full-bitrate-rtmp@8 s412 73s steal0 use2.7 n=1500,0,0,0 w=76.8/127/148 gateway_mb=3058 ms_per_segment=21.6
full-bitrate-rtmp@8 s413 78s steal0 use2.9 n=1500,0,0,0 w=76.9/134/152 gateway_mb=3062 ms_per_segment=24
smoke@2 s411 58s steal0 use0.6 n=1500,0,0,0 w=34.5/59.7/77 st=0
smoke@2 s412 58s steal0 use0.5 n=1500,0,0,0 w=36.4/56.6/78.4 st=0
smoke@2 s413 58s steal0 use0.5 n=1500,0,0,0 w=32.6/45.7/49.8 st=0
short-outages@4 s411 70s steal0 use1.8 n=2500,0,0,0 w=358/2230/2440 st=14 max=2490
short-outages@4 s412 70s steal0 use1.7 n=2500,0,0,0 w=342/2270/2450 st=15 max=2730
short-outages@4 s413 71s steal0 use1.6 n=2500,0,0,0 w=342/2110/2430 st=15 max=2460
many-gateways-squeezed@32 s411 169s steal1009 use15.8 n=52500,52500,50995,1505 st=81 cores=16.9,0.702,0.947,3.14 BROKEN:P2x101
many-gateways-squeezed@32 s412 150s steal55 use15.5 n=52500,52500,38766,13734 st=28 cores=16.2,0.76,0.859,3.12 BROKEN:P2x7,P6x7
 P6: book 0f6258e0, of the ticket [718, 748) that gateway-52 gave worker-182 at 13.576s for channel-754/240p position 14, is not on the ledger at 1m33.523s
many-gateways-squeezed@32 s413 146s steal4 use17.6 n=52500,47358,47072,0 st=221 cores=18.6,0.762,1.11,3.36 incomplete in each 5 s: 1939,2347,2088,3484, and then all

== In turn: 6ed46092 (old/) and eaf67027. many-gateways ran for 40 s.
old/many-gateways@32 s421 111s steal1102 use13.8 n=30000,29962,26866,3054 st=44 cores=14.2,0.709,1.35,1.38 BROKEN:P2x1927,P9x9,P10x4
 calls: Sync 25047, ListDisputes 16353, Poll 9498, BuyBooks 9101, Lodge 8860, Report 6425, FileDispute 358, ListRevoked 249, OfferEvidence 158
many-gateways@32 s421 121s steal7 use18.0 n=30000,29836,29729,0 st=72 cores=18.4,0.989,1.48,3.43 BROKEN:P2x16,P9x1
 calls: ListRecorders 31860, Sync 29046, ReadCell 19259, ListDisputes 13938, Poll 10444, Lodge 8721, MergeBroadcasts 8701, ReportAudience 8405, UseStandby 7693
old/gateway-lost@8 s421 108s steal1 use4.8 n=42000,0,0,0 w=45.2/632/1730 st=6
old/gateway-lost@8 s422 109s steal10 use5.0 n=42000,0,0,0 w=42.3/568/2160 st=48
gateway-lost@8 s421 108s steal1 use5.1 n=42000,0,0,0 w=43.7/501/1880 st=43
gateway-lost@8 s422 115s steal108 use5.0 n=42000,2770,32,2728 w=1010/inf/inf st=3231
old/operator-withholds@8 s421 106s steal2 use4.3 n=24500,0,0,0 w=89.7/708/834 st=0
old/operator-withholds@8 s422 107s steal14 use4.3 n=24500,0,0,0 w=89.8/708/832 st=0
operator-withholds@8 s421 106s steal1 use4.5 n=24500,0,0,0 w=85.4/720/840 st=0
operator-withholds@8 s422 108s steal141 use4.7 n=24500,0,0,0 w=294/1840/2460 st=1165
old/starved@7 s421 109s steal1 use5.3 n=70000,18455,0,18455 w=258/inf/inf st=0
old/starved@7 s422 114s steal8 use5.3 n=70000,17872,0,17872 w=191/inf/inf st=146
starved@7 s421 113s steal0 use5.3 n=70000,23971,0,23971 w=266/inf/inf st=296
starved@7 s422 114s steal67 use5.1 n=70000,45496,268,45188 st=1702 BROKEN:P2x2
old/squeezed@8 s421 57s steal1 use4.3 n=15600,790,0,790 w=154/inf/inf st=2169
old/squeezed@8 s431 56s steal0 use4.2 n=15600,1262,9,1252 w=202/inf/inf st=2032
old/squeezed@8 s422 57s steal0 use4.3 n=15600,1064,0,1064 w=79.9/inf/inf st=1775
old/squeezed@8 s432 57s steal9 use4.4 n=15600,646,58,582 w=276/inf/inf st=1927
squeezed@8 s421 58s steal0 use4.5 n=15600,2951,61,2878 w=708/inf/inf st=1551
squeezed@8 s431 57s steal0 use4.4 n=15600,1815,185,1628 w=607/inf/inf st=2021
squeezed@8 s422 64s steal59 use3.9 n=15600,7066,88,6955 w=7860/inf/inf st=1844 after=801 BROKEN:P2x1
squeezed@8 s432 63s steal58 use3.8 n=15600,8750,690,8021 st=1387 after=665 BROKEN:P2x2

== In turn: 6ed46092 (old/) and e00b439e. kestrel ran for 60 s, with no wait for draws. mb is a gateway's peak.
old/kestrel@32 s431 125s steal40 use19.5 n=180000,446,0,446 w=167/1120/inf st=964 cores=12.6,2.59,7.4,4.02 mb=1512 excused.P9=100
old/kestrel@32 s432 126s steal71 use18.7 n=180000,0,0,0 w=183/1270/1820 st=233 cores=12,2.62,7.78,3.99 mb=1413 excused.P9=2
old/kestrel@32 s433 122s steal2 use18.5 n=180000,0,0,0 w=71.3/303/576 st=0 cores=11.6,2.63,7.81,3.96 mb=1211
kestrel@32 s431 128s steal6 use18.8 n=180000,0,0,0 w=117/760/1160 st=19 cores=12.4,2.82,7.6,4.1 mb=2023
kestrel@32 s432 127s steal14 use19.2 n=180000,333,0,333 w=161/1670/inf st=4753 cores=12.7,2.82,7.48,4.27 mb=1641 excused.P9=90
kestrel@32 s433 126s steal17 use19.5 n=180000,0,0,0 w=164/2340/3790 st=3948 cores=12.8,2.82,7.45,4.31 mb=1933 excused.P9=83
old/half-kestrel@32 s431 100s steal3 use11.1 n=90000,0,0,0 w=37.5/83.3/161 st=0 cores=6.68,2.2,4.08,2.3 mb=1134
old/half-kestrel@32 s432 100s steal6 use11.5 n=90000,0,0,0 w=37.6/80.4/184 st=0 cores=6.95,2.3,4.33,2.4 mb=1124
old/half-kestrel@32 s433 100s steal1 use10.3 n=90000,0,0,0 w=37.5/80.7/144 st=0 cores=5.96,2.08,3.95,2.21 mb=1120
half-kestrel@32 s431 103s steal37 use11.9 n=90000,0,0,0 w=38.1/79.5/141 st=0 cores=7.33,2.49,4.47,2.55 mb=1169
half-kestrel@32 s432 101s steal2 use11.0 n=90000,0,0,0 w=37.2/81.9/168 st=0 cores=6.64,2.22,3.95,2.28 mb=1145
half-kestrel@32 s433 101s steal4 use11.3 n=90000,0,0,0 w=37.2/78.5/142 st=0 cores=6.72,2.26,4.03,2.32 mb=1153

== On e00b439e, with 6ed46092 (old/) and 19020d4 (first/). The first five ran side by side, and money-outage's three shared their cores.
old/cheats-nearest@12 s441 405s steal178 use7.9 n=218987,4379,0,4379 w=232/inf/inf st=490 cheats=60,38,0,22,26.7,- signers_net_gain=-359562 withholders_pay_share=0.0149 excused.P9=92
cheats-nearest@12 s441 406s steal177 use8.1 n=218987,10255,46,10196 w=250/inf/inf st=1418 cheats=60,45,0,16.5,548,531 signers_net_gain=-719324 withholders_pay_share=0.0134 excused.P9=186 BROKEN:P10x30
 P10, a rendition is bought once: gateway-3 bought channel-406/480p position 65 from worker-160 at 2m14.612s, though 1 earlier attempts gave right results, the first from worker-167 at 2m15.231s. In ms from its last byte at 2m14.15s: -1699 gateway-1 began to buy; -42 gateway-1 was left after 249 ms of silence; +461 gateway-3 began to buy; +1065 gateway-3 had been sent 12 results; +1080 gateway-1 had been sent 4 results
money-outage@8 s441 434s steal177 n=18817,14,14,0 w=37.6/545/2500 st=5 cheats=2,2,0,8,131143,0 as_it_ends=89.1 suspensions.max_ms=4230
money-outage@8 s442 436s steal178 n=18828,15,15,0 w=36.6/517/2510 st=2 cheats=2,2,0,6,163423,0 as_it_ends=60.8 suspensions.max_ms=4160
money-outage@8 s443 435s steal177 n=18820,15,2,13 w=38.2/314/916 st=0 cheats=2,2,0,18,123740,0 as_it_ends=108 suspensions.max_ms=4210
 Their incomplete segments are the suspended channel's.
kestrel@32 s441 89s steal100 use17.3 n=90000,0,0,0 w=271/1650/2300 st=40, for 30 s with no faults or cheats and 500 viewers, while the API was timed
 least, median and most ms: 128,273,812 for 100 channels, and 152,223,673 for 1,000
kestrel@24 s441 129s steal0 use16.1 n=180000,31861,0,31861 w=276/inf/inf st=7755 cores=10.3,2.24,5.79,3.92 mb=1653 excused.P9=985
many-gateways@32 s441 87s steal27 use17.5 n=26235,0,0,0 w=72.2/1160/1950 st=19 cores=17.2,1.77,3.43,1.84, for 35 s with two cores for the ledger
 calls: ListRecorders 40743, Sync 28501, Lodge 12210, ListDisputes 10298, MergeBroadcasts 10275, ReportAudience 10085, Poll 9808, ReadCell 3921, Report 3220
first/half-kestrel@32 s431 53s steal1 use7.5 n=30000,0,0,0 w=416/528/899 cores=3.67,2.92,4.33,1.25 mb=305
first/half-kestrel@32 s432 53s steal1 use7.5 n=30000,0,0,0 w=415/531/901 cores=3.65,2.93,4.29,1.24 mb=302
```
