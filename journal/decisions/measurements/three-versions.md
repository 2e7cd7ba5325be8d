# Three versions in turn, and the runs behind the manual's figures

**The problem.** Most of [the manual's figures](../../../docs/reference/performance.md) were from `0855db6f` or earlier. Hosts differ in speed by up to two times, so only runs in turn on one machine compare versions.

## The three versions

One AMD EPYC virtual machine of 32 cores ran them in turn, three times, each with its own lab. Each run's start-up overlapped the audit of the last.
To fit the time, `kestrel` ran for 40 s in place of 120, with no wait for draws, and `19020d4` ran both scenarios for 20 s. So it never met `kestrel`'s cheats, which begin at 30 s. Its lab has no real video.

| | p50, ms | p99 | p99.9 | Gateway cores | Incomplete |
|---|---|---|---|---|---|
| `half-kestrel`, `19020d4` | 417; 415; 416 | 530; 529; 529 | 874; 904; 917 | 4.3; 3.6; 3.7 | 0 |
| `0855db6f` | 40.8; 40.8; 40.5 | 103; 111; 104 | 190; 241; 207 | 7.1; 7.2; 7.0 | 0 |
| `4abf60fc` | 37.4; 37.4; 37.4 | 82; 82; 79 | 185; 135; 146 | 6.6; 6.6; 6.7 | 0 |
| `kestrel`, `19020d4` | 1,290; 497; 428 | 5,260; 1,300; 570 | 7,940; 1,820; 915 | 10.1; 7.3; 7.4 | 3; 0; 0 |
| `0855db6f` | 103; 117; 72 | 565; 668; 370 | 868; 988; 683 | 12.5; 12.4; 12.2 | 0 |
| `4abf60fc` | 104; 109; 93 | 470; 604; 383 | 700; 1,060; 581 | 12.3; 11.8; 11.8 | 0 |

At half load, every run of `4abf60fc` beats every run of `0855db6f`. At full load their ranges overlap, so no gain is shown. One `kestrel` run of `4abf60fc` broke P10, and none of the earlier versions' did.

## What fell short

- The plan was three runs of everything on the last commit, `b3e23e4b`. That did not fit. The shocks have one run each, on `2521ac8b`. Capacity, recorders and sweeps are from `ffcca867`, which had an early cut for starved gateways that was then taken out.
- Not run: `half-kestrel-low-latency`, `sweep-gateway-cpu`, `three-sites` (69 ms more, on an earlier release), `full-bitrate`, the bare relay, and a fleet that loses a fifth of its CPU.
- `cheats` had only 8 cores, and a fifth of its segments were refused.

**A wrong guess.** `gateway-frozen` gave 2,350 ms where it had given about 1,000, and I called that a regression. The commit of the earlier figure, `788bd459`, then gave 2,870 and 1,330 beside later ones.
The likely cause is too little CPU for the takeover, with three other runs on the machine: on 14 cores it gave 1,150.

## Every run

Unless a block says otherwise, its lines ran side by side under `taskset`. A line has the scenario, its overrides and cores, the exit code, wall and stolen seconds, and the cores in use.
`n` is segments, incomplete, gaps and refused; `w` the wait's p50, p99 and p99.9; `st` stalls; and `gw` gateway cores. *Host wait* is the seconds that all cores waited for the host's.

```text
== On 2521ac8b2. Lines of one block ran side by side. No broken promise.
host wait 2.84
gateway-lost@8 rc0 106s steal1 use5.7 n=42000,0,0,0 w=42.1/681.1/1110 st=0 gw=2.676 pay=1.066 listed_ms=42.1/681.1/1110 MISS listed_ms.p999=1110
gateway-frozen@8 rc0 106s steal1 use5.7 n=42000,0,0,0 w=41.9/2200/2740 st=361 gw=2.679 pay=1.063 listed_ms=41.8/1430/2350 MISS listed_ms.p999=2350 players.stalls=361
operator-withholds@8 rc0 105s steal1 use4.6 n=24500,0,0,0 w=97.7/715.1/847.2 st=0 gw=1.704 pay=1.045
fleet-lost@8 rc0 106s steal1 use5.5 n=31500,10469,0,0 w=121.2/inf/inf st=1 gw=2.118 pay=1.057
host wait 1.68
ledger-blackout@8 rc0 106s steal0 use5.6 n=42000,3980,3412,0 w=45.6/inf/inf st=1000 gw=2.771 pay=1.08
flood@8 rc0 109s steal0 use5.3 n=43000,293,0,293 w=40.4/215.9/inf st=0 gw=2.631 pay=1.051 MISS incomplete=293
starved@7 rc0 111s steal0 use5.6 n=70000,16965,0,16965 w=146.9/inf/inf st=15 gw=2.755 pay=1.05
squeezed@8 rc0 56s steal0 use4.6 n=15600,338,0,338 w=59.5/inf/inf st=1656 gw=2.255 pay=1.053 refused=0,0,0,0,0,0,6,0,9,0,9,34,95,106,61,18,0,0,0,0,0,0,0,0,0,0
release/squeezed@8 rc0 56s steal0 use4.5 n=15600,1271,12,1259 w=66.3/inf/inf st=1887 gw=2.221 pay=1.051
host wait 0.89
crowd@4 rc0 68s steal0 use2.4 n=3130,0,0,0 w=62.4/346.8/489.9 st=0 gw=0.92 pay=1.05
slideshow@8 rc0 100s steal0 use1.0 n=1750,0,0,0 w=220.9/285.5/337.1 st=0 gw=0.2474 pay=1.058 work_ratio=1.066
smoke@2 rc0 58s steal0 use0.7 n=1500,0,0,0 w=33.5/62/78.6 st=0 gw=0.2567 pay=1.054
base@8 rc0 106s steal0 use5.4 n=42000,0,0,0 w=36.3/68.5/119.3 st=0 gw=2.423 pay=1.05
recording@8 rc0 128s steal0 use5.4 n=42000,0,0,0 w=41.7/102/151.6 st=0 gw=2.331 pay=1.049 recorder_c=0.7186
host wait 21.32
empty-pockets@8 rc0 181s steal7 use3.8 n=38500,10490,0,10485 w=44.4/inf/inf st=681 gw=1.996 pay=1.082 funds={dry_accounts:1,issued_share:0.9564,resume_ms:229.7}
cheats,dur=100@10 rc0 171s steal4 use6.4 n=100000,2652,0,2652 w=88.1/inf/inf st=0 gw=3.424 pay=1.062 total,caught,bad_per_cheat,max_ban_ms,signers_net_gain=60,39,7.667,22.5,-399514
recording-full-bitrate@8 rc0 83s steal7 use2.0 n=1200,0,0,0 w=33.2/91.1/103.5 gw=0.707 pay=1.048 recorder_cores,mb=0.1727,363
full-bitrate-rtmp@8 did not start: no ffmpeg
low-latency-kestrel,dur=130@3 rc0 154s steal1 use2.2 n=13000,0,0,0 w=71/289.3/446 st=0 gw=0.9675 pay=1.052 low_latenc={viewer_hours:7.13,delay_ms:1480/1560/1870}
overload-burst@3 rc0 77s steal2 use2.1 n=10555,3880,0,3880 w=870/inf/inf st=15 gw=0.7366 pay=1.051 overload={seconds:11,peak_demand:3,listed_over_capacity:0.9286,served_over_capacity:0.9286,recovery_s:23} MISS after_pause=1.537
host wait 4.92
many-gateways@32 rc0 114s steal5 use21.7 n=45000,530,246,0 w=181.2/inf/inf st=178 gw=21.81 pay=1.089 ledger_cor=0.9585 convict_ca=14.69 MISS incomplete=530 ledger.convict_calls_per_cheat=14.69 wof.p999=inf
host wait 17.5
kestrel,dur=60,set=0@32 rc0 125s steal17 use19.7 n=180000,0,0,0 w=86.9/402.4/614.9 st=0 gw=11.51 pay=1.061 gateway_peak_mb,ledger_cores=1186,2.502 MISS gateway_cores=11.51 stall_hold_ms.max=309.8 wof.p50=0.2173 wof.p99=0.797 wof.p999=1.129

== On d70490055; tHASH/ is another commit (bfbdb0e50 is a trial of the ledger's recovery)
host wait 2.28
t788bd459/gateway-frozen,dur=26@8 rc0 60s steal1 use5.3 n=15600,0,0,0 w=81.2/2680/5020 st=276 gw=2.953 pay=1.078 listed_ms=80.2/1720/2870
t50f7be99d/gateway-frozen,dur=26@8 rc0 60s steal1 use5.4 n=15600,0,0,0 w=74.8/3080/5080 st=504 gw=3.048 pay=1.081 listed_ms=74.4/2200/3180
t9197bf6cc/gateway-frozen,dur=26@8 rc0 60s steal1 use5.3 n=15600,0,0,0 w=71/2860/5030 st=371 gw=2.998 pay=1.086 listed_ms=70.4/2030/2810
t28ef388ab/gateway-frozen,dur=26@8 rc0 60s steal1 use5.4 n=15600,0,0,0 w=104/3730/5580 st=942 gw=3.034 pay=1.085 listed_ms=101.9/3240/3990
host wait 6.38
t788bd459/gateway-frozen,dur=26@8 rc0 60s steal1 use5.1 n=15600,0,0,0 w=57.9/2530/2600 st=11 gw=2.745 pay=1.07 listed_ms=57.2/1080/1330
ta41b9d2e3/gateway-frozen,dur=26@8 rc0 60s steal2 use5.1 n=15600,0,0,0 w=52.6/2590/2760 st=58 gw=2.566 pay=1.077 listed_ms=52.3/1450/2060
t8e8df0b53/gateway-frozen,dur=26@8 rc0 60s steal2 use5.0 n=15600,0,0,0 w=52.3/2530/2610 st=1 gw=2.559 pay=1.072 listed_ms=51.7/1150/1420
gateway-frozen,dur=26@8 rc0 60s steal2 use5.3 n=15600,0,0,0 w=56/2540/2640 st=0 gw=2.651 pay=1.075 listed_ms=55.5/1120/1520
host wait 301.6 (a busy host)
tbfbdb0e50/many-gateways-squeezed,win=2@32 rc1 141s steal302 use23.1 n=52500,38933,38169,0 w=inf/inf/inf st=370 gw=20.01 pay=1.361 MISS incomplete=14319 BROKEN:P9x229
 gaps=0,0,0,0,0,2,25,171,395,914,1498,1500,1500,1500,1500,1500,1500,1500,1500,1500,1500,1494,1491,1482,1481,1493,1497,1495,1497,1495,1475,1396,1266,1237,1365
 ledger cores 0.85-0.95 before 20 s, 0.2 in the squeeze, 0.94-0.97 after. p50=94,99,443,2410,2950,2240,1990,2330,4030,inf...
 BROKEN P9, a listed segment and its proof can be fetched: channel-1003/240p position 14: a request to gateway-85 from 21.732s to 24.774s (proof: false) had status 0, though a request to gateway-32 from 41.252s to 43.669s still listed it
 channel-1003/240p position 14: a request to gateway-86 from 24.774s to 27.27s (proof: false) had status 0; channel-617/240p position 19: a request to gateway-7 from 22.085s to 24.762s had status 0
host wait 6.83
tbfbdb0e50/many-gateways@32 rc1 119s steal7 use22.4 n=45000,1018,660,0 w=713.1/inf/inf st=212 gw=23.25 pay=1.094 ledger_cor=0.9612 convict_ca=10.31 incomplete=0,0,0,0,37,414,25,69,144,124,134,71 BROKEN:P9x9
 calls={BuyBooks:5040,Convict:165,FileDispute:1405,GetDispute:105,GetEvidence:138,Inspect:15,KeepEvidence:160,ListDisputes:13898,Lodge:19775,OfferEvidence:580,Poll:13539,Redeem:884,Report:5449,Sync:40000}
 BROKEN P9, a listed segment and its proof can be fetched: channel-194/360p position 26: a request to gateway-45 from 48.066s to 50.095s (proof: false) had status 0, though a request to gateway-85 from 51.244s to 51.826s still listed it
 (due 40.737 s; tasks left g94 at +1386 ms, right at +1915, answered +5875, seen +5773 to 5856)
 channel-194/360p position 26: a request to gateway-61 from 50.095s to 52.106s had status 0; channel-24/480p position 36: a request to gateway-41 from 54.16s to 56.181s (proof: true) had status 0
host wait 0.63 (wait_ms and floor_ms: 1080p60, then 720p30)
real-video-waits@8 rc0 129s steal0 use4.1 n=50,0,0,0 gw=0.1002 pay=1.036 wait_ms=86.3/136.2/136.2,74.8/97.3/97.3 floor_ms=1812,970.5
real-video-waits,ing=1@8 rc0 129s steal0 use4.2 n=50,0,0,0 gw=0.089 pay=1.078 wait_ms=103.5/139.4/139.4,76.9/90.1/90.1
full-bitrate-rtmp@8 rc0 77s steal0 use3.2 n=1500,0,0,0 w=78.2/131.8/145.9 gw=1.039 pay=1.05 gateway_ms,mb=20.77,3053
many-gateways,gat=10@8 rc0 115s steal0 use6.3 n=45000,4893,0,4893 w=74.3/inf/inf st=79 gw=3.667 pay=1.068 ledger_cor=0.8903 (8 cores are too few for it)
host wait 16.7
half-kestrel@32 rc0 101s steal17 use13.4 n=90000,0,0,0 w=37.7/81.1/150.6 st=0 gw=6.955 pay=1.055

== On 445995386. No broken promise. Windows are 5 s.
host wait 1.14
tbfbdb0e50/many-gateways-squeezed,war=15@32 rc0 109s steal1 use20.7 n=52500,22295,21971,0 st=129 gw=18.67 pay=1.153 convict_ca=8.625 incomplete=0,0,0,1576,3755,3745,3755,3248,2834,2453,902,27,0,0 MISS incomplete=929
host wait 1.33
many-gateways-squeezed,war=15@32 rc0 107s steal1 use20.3 n=52500,24147,23193,0 st=214 gw=17.63 pay=1.221 convict_ca=21.94 incomplete=0,0,0,37,3698,3745,3755,3386,3597,3722,1934,271,2,0 MISS incomplete=2207
host wait 0.86
many-gateways,ledger cores=2,war=15@32 rc0 95s steal1 use18.0 n=45000,0,0,0 w=41.3/101/188.1 st=0 gw=13.88 pay=1.071 ledger_cor=1.369 convict_ca=2.688
host wait 11.1 (refunds=paid,charged,pending,repaid,owed,unapproved; excused.P8 and all six allowances were 0 in all nine runs; settle_s=75, book_jobs=100)
ledger-blackout@8 rc0 158s steal3 n=42000,4049,3419,0 st=1001 pay=1.081 refunds=9087364,9082689,0,4675,0,0
ledger-blackout,fund=0@8 rc0 163s steal3 n=42000,4112,3539,0 st=1000 pay=1.08 refunds=9156166,9141531,0,0,14635,9960
gateway-frozen@8 rc0 157s steal3 n=42000,0,0,0 w=47.2/1750/2620 st=212 pay=1.063 refunds=10011767,10007092,0,4675,0,0 MISS listed_ms.p999=1870 players.stalls=212
gateway-frozen,fund=0@8 rc0 157s steal3 n=42000,0,0,0 w=47.9/1090/2570 st=1 pay=1.057 refunds=10055480,10055480,0,0,0,0 MISS players.stalls=1
host wait 34.39
release/ledger-blackout@8 rc0 157s steal10 n=42000,4118,3645,0 st=1000 pay=1.08
release/gateway-frozen@8 rc0 157s steal11 n=42000,6,0,0 w=75/2610/5090 st=298 pay=1.063 MISS incomplete=6 listed_ms.p999=4650 players.stalls=298
starved@5 rc0 161s steal3 n=70000,47368,0,47368 st=101 pay=1.048 refunds=5993719,5993719,0,0,0,0 MISS incomplete=47368
starved,fund=0@5 rc0 161s steal3 n=70000,46456,0,46456 st=157 pay=1.05 refunds=5805765,5805765,0,0,0,0 MISS incomplete=46456
release/starved@5 rc0 161s steal3 n=70000,44648,0,44648 st=31 pay=1.049 MISS incomplete=44648
host wait 2.56
upgrade under base with 8 real encoders@18 rc0 221s steal1 PASS: none dropped, frames in = out, no stall, longest wait 3.0 s; 0 of 66000 incomplete; listed 45.9/138.6/230.5; 0 of 993 players stalled
first/half-kestrel,dur=10@14 rc0 44s steal1 use7.9 n=15000,0,0,0 w=445.2/608.6/816.5 gw=3.293 pay=1.052
gateway-frozen,dur=26@14 rc0 60s steal1 use5.8 n=15600,0,0,0 w=35.6/2510/2510 st=1 gw=3.034 pay=1.06 listed_ms=35.4/663.7/1150 MISS players.stalls=1

== On 35676ffe7; bf5c1ed03 is a second such trial. Windows are 5 s; the squeeze ends at 40 s.
host wait 10.97 (in turn)
tbf5c1ed03/many-gateways-squeezed,war=15@32 rc0 114s steal8 use22.9 n=52500,27261,26582,0 st=154 gw=19.81 pay=1.318 convict_ca=17.25 gaps=0,0,0,6,3646,3745,3755,3688,3537,3225,2971,1892,117,0 MISS incomplete=5299
many-gateways-squeezed,war=15@32 rc1 111s steal3 use21.4 n=52500,18641,17864,0 st=211 gw=18.26 pay=1.215 convict_ca=14.5 gaps=0,0,0,14,3661,3745,3755,2798,2952,939,0,0,0,0 MISS incomplete=14 BROKEN:P10x9
 BROKEN P10, a rendition is bought once, checks and hedges apart: gateway-45 bought channel-1239/240p position 24 from worker-130 at 50.499s, though 1 earlier attempts gave right results, the first from worker-275 at 47.822s. In ms from its last byte at 44.687s: +2445 gateway-20 was left after 800 ms of silence; +2704 gateway-20 began to buy; +3134 gateway-20 had been sent 4 results; +5483 gateway-20 failed a push of 7358 ms (the gateway is unavailable: it cannot reach the ledger's money group); +5811 gateway-45 began to buy; +8579 gateway-45 had been sent 2 results
 began -1874.8, sent 0.1, answered 6682.1
 push to g20 from 1645.3 to 2445.9: the gateway is unavailable: it has given no sign of life
 push to g20 from -1874.7 to 5483.3: the gateway is unavailable: it cannot reach the ledger's money group
 all four: g20 to w275 (normal) 2704.9, trailer 2705.2, right 3134
 240p: g45 to w130 (normal) 5811.7, trailer 5811.8, right 5966
 240p: g45 to referee-2 (referee) 7257.8, a dispute
host wait 0.8 (side by side; squeeze.cores=3, for_s=16, duration_s=32)
squeezed@8 rc0 62s steal0 n=19200,5467,146,5145 st=2544 pay=1.066
t2521ac8b2/squeezed@8 rc0 62s steal0 n=19200,4129,197,3838 st=2465 pay=1.066
squeezed@8 rc0 62s steal0 n=19200,5222,0,5222 st=2074 pay=1.051
t2521ac8b2/squeezed@8 rc0 62s steal0 n=19200,3434,531,2639 st=2325 pay=1.077 MISS after=5

== On ffcca8673. Side by side, host wait 13.99. No broken promise.
sweep-worker-cpu@2 rc0 205s steal1 knee=192 load=160,192,210,230,288,384,576 goodput=0.834,1,1.042,1.033,1.031,1.003,0.968
sweep-worker-cpu@2 rc0 233s steal1 knee=175 load=160,175,192,210,230,263,350,525 goodput=0.9143,1,1.095,1.119,1.122,1.135,1.12,1.075
sweep-worker-cpu@2 rc0 211s steal1 knee=192 load=160,192,210,230,288,384,576 goodput=0.8333,1,1.027,0.9487,1.026,0.9122,0.994
recording-full-bitrate@4 rc0 85s steal1 n=1200,0,0,0 w=40.8/150.9/206.2 gw=0.749 pay=1.051 recorder_cores,mb=0.1725,403
recording-full-bitrate@4 rc0 85s steal0 n=1200,0,0,0 w=44.7/106.7/149.8 gw=0.6623 pay=1.056 recorder_cores,mb=0.1575,392
recording-full-bitrate@4 rc0 85s steal1 n=1200,0,0,0 w=34/96.2/113.6 gw=0.65 pay=1.047 recorder_cores,mb=0.1605,410
sweep-worker-ffmpeg,from=8@12 rc0 272s steal2 knee=11 load=8,10,11,12,13,17,22,33 goodput=0.7273,0.9091,1,0.9091,0.9481,1.026,0.7792,0.9221
sweep-bandwidth@10 rc0 267s steal7 knee=124 load=108,118,124,130,149,186,248,372 goodput=0.871,0.9516,1,1.038,1.189,1.321,1.433,1.353 late,shaped=967,392269,524,409524,889,426949,3640,450192,763,504702,1435,568525,1233,624506,1111,658996

== On ffcca8673. Capacity three times in a row, cheats beside it. host wait 56.45. No broken promise.
video = whole_over_fit, whole_over_real_time, admitted_channels_whole, idle_cores, stolen_cores; groups = channels, whole, fit, continuous_cores, real_time_cores of 1080p60, then 720p30
real-video-capacity-large@24 rc0 215s steal22 n=510,26,0,26 w=232.6/inf/inf pay=1.037 video=1.199,1.218,0.9412,1.871,0.031 groups=4,3,8.3,2.41,2.313,13,13,15.52,1.289,1.339 worker_cores=18.46
real-video-capacity-large@24 rc0 192s steal2 n=540,37,0,37 w=146.9/inf/inf pay=1.041 video=1.15,1.204,0.9412,2.519,0.0035 groups=5,4,9.724,2.057,2.228,13,12,16.25,1.23,1.264 worker_cores=17.67
real-video-capacity-large@24 rc0 203s steal1 n=600,39,0,39 w=244.1/inf/inf pay=1.04 video=1.318,1.406,0.9474,1.338,0.0015 groups=5,4,9.51,2.103,2.345,15,14,15.61,1.282,1.338 worker_cores=18.86
cheats@8 rc0 709s steal32 use6.9 n=600000,118957,2,118954 w=253.3/inf/inf st=1094 gw=2.931 pay=1.051 total,caught,honest_convicted,bad_per_cheat,max_ban_ms,signers_net_gain,max_signer_net_gain=60,42,0,14.33,52.8,-720000,380 net_gain by group=-1200000,-1200000,0,-720000,-1198280,651,-1199626,-800000,-1199595,0,-800000,-3200000,-800000,-1200000,-1199705,-800000,0,-1200000 MISS cheats.withholders_pay_share=0.0479 excused.P9=16

== On 4abf60fcb in turn with first/ (19020d4) and release/ (0855db6f). One at a time, in this order; settle_s=0.
host wait 17.0
first/half-kestrel,dur=20@32 rc0 steal3 n=30000,0,0,0 w=417.1/530.3/874 gw=4.337 pay=1.066
first/kestrel,dur=20@32 rc0 steal10 n=60000,3,0,0 w=1290/5260/7940 gw=10.05 pay=1.041
release/kestrel,dur=40@32 rc0 steal3 n=120000,0,0,0 w=102.5/564.9/868 st=0 gw=12.52 pay=1.066
release/half-kestrel@32 rc0 steal2 n=90000,0,0,0 w=40.8/102.5/190.3 st=0 gw=7.108 pay=1.055
host wait 2.96
kestrel,dur=40@32 rc0 steal2 n=120000,0,0,0 w=103.9/469.6/700.4 st=0 gw=12.27 pay=1.065 MISS stall_hold_ms.max=796.2
half-kestrel@32 rc0 steal1 n=90000,0,0,0 w=37.4/81.8/185 st=0 gw=6.558 pay=1.055
host wait 28.77
first/half-kestrel,dur=20@32 rc0 steal1 n=30000,0,0,0 w=415.3/529.3/903.6 gw=3.644 pay=1.067
first/kestrel,dur=20@32 rc0 steal8 n=60000,0,0,0 w=497.1/1300/1820 gw=7.288 pay=1.051
release/kestrel,dur=40@32 rc0 steal20 n=120000,0,0,0 w=116.5/668/987.8 st=0 gw=12.37 pay=1.067
release/half-kestrel@32 rc0 steal2 n=90000,0,0,0 w=40.8/111.2/240.9 st=0 gw=7.217 pay=1.055
host wait 14.67
kestrel,dur=40@32 rc1 steal14 n=120000,0,0,0 w=109.3/603.7/1060 st=1 gw=11.75 pay=1.067 MISS stall_hold_ms.max=365.2 gateway_peak_rss_mb=1211 BROKEN:P10x76
 BROKEN P10, a rendition is bought once, checks and hedges apart: gateway-5 bought channel-762/480p position 30 from worker-139 at 32.948s, though 1 earlier attempts gave right results, the first from worker-381 at 33.208s. In ms from its last byte at 32.496s: -1846 gateway-2 began to buy; +378 gateway-2 was left after 349 ms of silence; +452 gateway-5 began to buy; +711 gateway-2 had been sent 4 results; +1305 gateway-5 had been sent 8 results; +1374 gateway-2 failed a push of 3243 ms (context canceled)
 push to g2 from 29 to 378.7: the gateway is unavailable: it has given no sign of life
 all four: g2 to w381 -1846.2, trailer 672.8, right 711.6; g5 to w139 452.4, trailer 452.7, right 979.7; g5 to w217 652, trailer 652.4, right 1305.2
half-kestrel@32 rc0 steal1 n=90000,0,0,0 w=37.4/81.5/134.5 st=0 gw=6.568 pay=1.055
host wait 8.4
first/half-kestrel,dur=20@32 rc0 steal1 n=30000,0,0,0 w=416/529.3/916.8 gw=3.719 pay=1.067
first/kestrel,dur=20@32 rc0 steal1 n=60000,0,0,0 w=427.6/570.1/915.2 gw=7.416 pay=1.054
release/kestrel,dur=40@32 rc0 steal5 n=120000,0,0,0 w=71.9/370/682.8 st=0 gw=12.15 pay=1.066
release/half-kestrel@32 rc0 steal5 n=90000,0,0,0 w=40.5/103.5/207.2 st=0 gw=7.038 pay=1.055
host wait 7.04
kestrel,dur=40@32 rc0 steal6 n=120000,0,0,0 w=93.2/383.3/580.9 st=0 gw=11.75 pay=1.065 MISS stall_hold_ms.max=472.8
half-kestrel@32 rc0 steal2 n=90000,0,0,0 w=37.4/79.4/146.1 st=0 gw=6.666 pay=1.054

== On b3e23e4bf. Side by side on a busy host, host wait 153.13. No broken promise. 1080p60, then 720p30.
real-video-waits@8 rc0 steal34 n=50,0,0,0 wait_ms=126.4/309.7/309.7,88.4/161.5/161.5 floor_ms=2081,1259
real-video-waits@8 rc0 steal32 n=50,0,0,0 wait_ms=121.2/197.9/197.9,87/115.5/115.5 floor_ms=2375,1191
real-video-waits@8 rc0 steal32 n=50,0,0,0 wait_ms=119.2/207.3/207.3,87.4/98.4/98.4 floor_ms=2146,1095
smoke@2 rc0 steal14 n=1500,0,0,0 w=42/108.6/167.8 st=0
smoke@2 rc0 steal3 n=1500,0,0,0 w=35.4/56.3/69.5 st=0
smoke@2 rc0 steal13 n=1500,0,0,0 w=42/87.5/130.4 st=0
low-latency-kestrel,dur=105@3 rc0 steal14 n=10491,0,0,0 w=156.1/1230/1630 st=300 viewer_hours=5.736 delay_ms=1790/2890/3160 MISS delay_ms.p50=1790 stalls_per_hour=52.3
```

## Earlier figures that were not measured again

A 720p30 channel takes 1.4 times the CPU of its decode, its scaling and the cheapest good x264. With ffmpeg 5.1 it takes 2.2 times, and 1080p60 costs more than plain: see `go test ./internal/worker/engine -run - -bench Roofline`.

### A gateway's cost

The floor is a bare relay with the same traffic and cryptography, which makes no decisions. These are three runs, each with the relay on the same cores. [The journal](../gateways/gateway-wakings.md) has the method.

| | CPU for a segment, ms | The relay's | Over it |
|---|---|---|---|
| 1.5 MB over RTMP (`full-bitrate-rtmp`) | 14 to 17 | 11 to 13 | 1.3 |
| 1.5 MB, pushed (`full-bitrate`) | 15 to 17 | 9 to 11 | **1.6 to 1.7** |
| 8 KiB (`base`) | 4.4 to 5.8 | 2.0 to 2.4 | **2.2 to 2.4** |

For 40 RTMP senders with one rendition passed through, gateways take 0.51 to 0.53 of the CPU that MediaMTX takes to package them.

### Recorders

In `recording-full-bitrate`, one core stores 535; 505; 620 channels of 6 Mbit/s in a folder in memory, or 385 in MinIO ([method](../recording/custody.md)). A [thumbnail](../recording/thumbnails.md) takes 18 ms of CPU with ffmpeg 9, and 27 with 5.1.
