# Where proofs fall short of the brief, and why that stays

The brief wants all that is published to be bound by signature to the broadcaster's signed input.

| Exception | Why it stays |
|---|---|
| The gateway signs RTMP, SRT and uploads | Those protocols carry no signature, and a stock encoder has no key. The broadcaster signs a delegation, and the first node that has the bytes signs them. `--publisher-only` refuses all such senders |
| `audio`, and a rung that stands in for another, rest on the gateway's seal | No worker makes them, so there is no receipt of that name. The seal names the signed source, so they are still bound to it. A stand-in's bytes do have the other rung's receipt |
| Playlists are not signed | No stock player would check it. Each segment's proof has its channel, position, time and duration, and `verify` judges every line by those. What is left is that a CDN can leave segments out, which no signature prevents |
| A revoked gateway's proofs verify | [An attempt failed](../../bugs/staff/revoked-gateways-proofs.md). They have since been [bounded to a week](expiring-certificates.md) |

Only the last had a fix built.
