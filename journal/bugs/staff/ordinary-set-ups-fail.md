# Containers, IPv6, load balancers and private certificates each broke something

**Found by** a model-run test of common production set-ups.

| What failed | Cause | Cure | Test |
|---|---|---|---|
| SRT took no IPv6 on `0.0.0.0`, though RTMP did | gosrt opens `udp4` for that address, and `udp6` for `[::]`. It also refused a host name | The address is resolved as TCP's is, and "every address" means both families | `TestAPortOnEveryAddressTakesIPv4AndIPv6AsTCPDoes` |
| Encoders' URLs had a container's inner ports | The ledger was told the ports that are listened on | `public_rtmp_port`, `public_rtmps_port` and `public_srt_port`, for ingest processes and gateways | `TestEncodersURLsHaveThePublicPorts` |
| A balancer's request crossed our close of an idle connection, and got 502 | We closed at 60 s, as AWS's balancer does. Google's waits 600 s | 620 s, set in one place for the gateway, the API, the console and the private port | `TestAnIdleConnectionOutlastsALoadBalancersMinute` |
| A webhook with an untrusted certificate "cannot be reached" | Every error was replaced, to keep the URL secret | The cause stays, and the URL, the host and its address are taken out, since encoders are told | `TestAFailureNamesItsCauseAndNotItsAddress` |
| A retried auth request had a new `Webhook-Id` | Each drew its own | It is a hash of the handshake's nonce and the body | `TestARetryOfAQuestionHasItsID` |
| `suspend` took `{"until": …}`, and suspended for good | The library reads no body where a call declares none | Every such call refuses one. `{}` and `null` pass, since clients send those for nothing | `TestEveryCallWithoutABodyRefusesOneAndEveryListIsAnArray` |
| Generated clients took every list for nullable | The library's default | Lists in answers are arrays | The same |

**A port in `host`.** People write `host: NAME:PORT`, as they do for `advertise_link`, but there are three ports. To give it to all three would be wrong for RTMPS, which cannot share RTMP's number. It is that of the first protocol that is turned on.

**No setting for the idle limit.** A port that is full already drops the connection that has been silent longest, and a dead peer's is ended by TCP's keepalive. So a longer limit costs only slots that nobody else wants.
