# An image with no base, a chart with no ledger, and one command for each machine

At `6ed46092` there was no image, and the deploy guide came to about 120 commands on nine machines.

## The image

An engine's ID is a hash of ffmpeg, its media libraries and libm. So the image must have exact files, and staff must be able to learn its ID before it runs.

| Option | Result |
|---|---|
| A Dockerfile on a distribution's base | Needs a container engine and a registry to build. A rebuild of the base can change libm, and so the engine |
| The whole conda folder of the recommended ffmpeg | 664 MB, and it still needs the system's C library |
| **ffmpeg and what `ldd` lists, each at the same path** | 136 MB compressed, program included. Packing takes 8 s |

With the last, the engine in the image is the build machine's. For the recommended build, `tombola engine show` gave the same ID on the machine and, as user 65532, in the image as unpacked by umoci.
The cost is that the image is for one architecture, and gets security fixes only by being built again on a patched machine.

## The chart

- **StatefulSets, not Deployments.** The ledger keeps every gateway's name, up to 10,000, since its books are paid by it. Random pod names would use those up in a few years of evenings. A claim also keeps the key, so a restart at night does not depend on a token.
- **No ledger.** `ledger create` must run exactly once for each first member. An init container that ran it on a lost disk would make a voter that has forgotten its votes. And the tokens that the other pods need can be made only once the ledger runs.
- **Pods advertise their addresses,** and not names under a headless Service, which resolvers can go on denying for 30 s after a pod starts.
- **Gateways scale by their own scarcest resource.** The existing `tombola_admission_headroom_channels` counts workers too, so it would add gateways when workers are short.

`TestTheChartsPodsScaleFromThreeToSixAndBackOnAir` runs the rendered commands, variables and configs in the unpacked image, read-only and not as root. Three more gateways and three ingest processes were ready 1.6 s after the first began, with only a token.
Its first version ended on four gateways in three zones, and `status` rightly called that at risk: one zone had half of them.

It also failed one run in five, on a real fault. Each worker drew three gateways by chance, and only eight or more gateways made it draw more. So with four workers, going to six gateways left one with none, for good, about one time in three.
From four gateways on, a worker now draws enough to make that chance under 0.1%. Using the rule for eight gateways from four on would have done too, but it multiplies the links of fleets that had no such problem.

The API server and controllers of Kubernetes 1.34 took an install and an upgrade under the `restricted` policy, and made the pods. No kubelet ran them.

## The deploy guide

Most of the 120 commands were the same on each machine: four to install, five for variables, then keys, a config and units. `tombola setup` writes the config and gets the key, and `deploy/install` does what needs root and systemd.
The guide now has 27 commands, and its test runs and counts them, with a stand-in for systemd. As before, building, copying and unpacking the archive are not counted, nor is HTTPS.

## Clients' addresses

One list of "trusted proxies" would be simpler, with a PROXY header that may or may not come. But a balancer that only passes TCP on, and is listed, then lets any client send its own header. So there are two lists, and on the first the header is required.

The library's listener did not fit. It buffers past the header, while the gateway peeks at the socket to sort connections before it reads them. So we take off exactly the header's bytes, and the library parses those.

With no proxy listed, uploads still use `X-Forwarded-For` to tell apart two encoders that have one stream key. Gateways behind an unlisted proxy depend on that, and only a holder of the key can forge it. No limit, log or webhook sees it.

## Gaps page at a rate

`TombolaGaps` paged on any gap, which at 3,000 segments a second is always. A share alone would still page a network of one channel for one gap, which is 0.7% of five minutes. So it needs both 0.1% and more than five.
