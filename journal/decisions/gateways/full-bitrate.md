# Gateway CPU at full bitrate

Replaced in part by [socket-calls](socket-calls.md).

## The problem

In `full-bitrate` a gateway took 1.07 times the floor, and a core carried about 210 channels. The aim was 330, or 6 ms a segment.
**It was not reached.** The gateway is now a little under the floor, and moves the same bytes as before.

Where the time of `71b815b` went (`perf record -g` on its cores, with memory full):

| By kind of work | Share | By purpose | Share |
|---|---|---|---|
| Socket calls, with both ends of loopback | 26% | Sending sources and second copies | 25% |
| AES-128-GCM, at about 4 GB/s | 19% | Taking and checking outputs | 18% |
| Copying and zeroing | 8% | Taking and checking the source | 12% |
| BLAKE3 | 7% | Taking second copies | 9% |
| Signatures | 4% | Sending renditions | 7% |
| The structural check | 3% | Playlists, HTTP, the scheduler and the rest | 29% |

No byte is hashed twice. Writes were already gathered, and page faults and marking were each under 2%.

## What was tried

200 channels on six cores of a busy machine, all arriving in 4 s, and measured for 14 s after 36 s. The builds took turns, and differ only
as named. One build's runs differ by up to a fifth, so a gain under 5% cannot be seen.

| Build | ms a segment | Over the floor | Kept |
|---|---|---|---|
| None of the changes below | 8.13; 7.65; 8.09 | 0.99; 0.95; 0.96 | |
| Direct socket calls, runs in `Scan`, fewer heap samples | 7.21; 8.07; 8.49 | 0.89; 0.94; 1.00 | Yes |
| Those, and huge pages. The rows below add to this one | 7.16; 7.29; 7.57 | 0.90; 0.88; 0.96 | No |
| Writes of 1 MB, not 256 KB | 7.80; 8.09 | 0.89; 0.97 | No |
| Payloads sealed outside TLS records | 8.13; 6.70; 6.86 | 0.91; 0.86; 0.90 | No |
| Payloads not encrypted, as a bound | 5.95; 5.95 | 0.74; 0.70 | No |
| No second copy, as a bound | 6.19; 6.74 | 0.81; 0.84 | No: it breaks P9 |

The three that were kept are together within the noise of these runs. Each was kept on its own evidence:

- **Direct socket calls** (`internal/transport/tcp`) skip the scheduler's hand-offs. Alone on `71b815b`, in one pair of runs: 8.56 to 8.09 ms. Workers do not use them, since the
  runtime's monitor would stay asleep, and a busy engine could then hold up pulses. On a sixth of `kestrel`, without and with these changes
  and huge pages: 1.55 and 1.50 ms; 1.58 and 1.48; 1.45 and 1.76, in a run in which workers and the ledger also took a fifth more.
- **Runs in `Scan`.** A packet that only continues a frame takes one comparison. The check fell from 2.5% of the profile to 1.6%.
- **Fewer heap samples.** The heap profiler walked a stack for nearly every rendition: about 0.5% of the profile.

The losers:

- **Huge pages** (`3e368aa`, removed in `49c580e`) seemed to save about 5%. But the 99th percentile from last reply to listing was 34, 25 and 102 ms, against 24, 34
  and 35, probably from faults of 2 MB on a gateway's one thread. And a gateway limited to 1,024 MB reached 1,083, against 1,051.
- **Sealing outside TLS records** (`d73b9da`, removed in `7d7dd2a`) uses a key exported from TLS, with no copy and few reads. Copying fell from 5% of the profile
  to 0.6%, but the cipher rose from 21% to 24%. **My wrong guess:** the copies were mostly cache misses, which only moved. What is left does not pay for a second record layer.
- **No encryption** (the same commits) is the only build that met the aim, at 336 channels a core. Hashes in the encrypted heads could vouch for the
  bytes, but anyone on the way to a worker could watch the broadcast. So the way to 330 is a faster cipher: Go 1.26's AES-GCM does not use
  the wide AES instructions, and this kernel has no TLS. Cipher code of our own is not worth the risk.

Not built, so these are estimates from the profile:

- **The worker sends to both holders.** It saves one send (11%), but the second holder must then hash what a stranger sent (4%). It doubles each worker's upload, and
  the second holder would hold bytes that nobody has accepted yet.
- **The second holder is the gateway that will be asked.** With two gateways it already is. That is why dropping the copy saves only 12%: half of the bytes are then fetched.
- **One coin for a segment's four checks** would send a source 1.1 times, not 1.3, and save 3%. A worker that spoils whole bundles would get four times as many outputs past.
- **Reusing buffers** saves at most the zeroing, under 3%, and every reader would have to count references.

## Against the released version

The scenario with `duration_s=40`, in turns on an idle machine whose floor was 12 ms, not 8. `03b23a8` still had huge pages, and also has the
[other savings](gateway-cpu.md), whose later collection is why its memory is higher. The floor's code is the same in both.

| | ms a segment | Over the floor | Channels a core | Peak MB |
|---|---|---|---|---|
| `71b815b` | 12.38; 12.56; 11.70 | 1.01; 1.02; 1.00 | 162; 159; 171 | 3,853 |
| `03b23a8` | 10.27; 11.22; 10.02 | 0.87; 0.91; 0.80 | 195; 178; 200 | 4,161 |

Then what was kept, in turns on the six busy cores, as in the first table:

| | ms a segment | The floor | Over the floor | Channels a core |
|---|---|---|---|---|
| `71b815b` | 8.89; 9.82; 8.08 | 8.06; 8.40; 7.42 | 1.10; 1.17; 1.09 | 225; 204; 248 |
| `9296a7b` | 8.77; 8.28; 7.73 | 9.09; 8.57; 8.22 | 0.96; 0.97; 0.94 | 228; 242; 259 |

Here the floor was higher in each run of the new build, for a reason that was not found, so the ratio may flatter it.
