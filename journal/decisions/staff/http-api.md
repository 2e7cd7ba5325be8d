# An HTTP API beside the ledger

## The problem

Tried as a platform's backend would use it, the network could not be adopted. The ledger's API needs mutual TLS with an Ed25519 key, and creating a channel needs
a signature in our own encoding, so curl could not call it. Nothing could ban a streamer. Stream keys travelled in the clear by RTMP and SRT.

## Where it runs

| Option | Why not |
|---|---|
| Transcode the ledger's protobuf API to REST | It would expose hashes, delegations and request ids, and a caller would still have to sign. The ledger would also face the internet |
| On every gateway | Gateways keep nothing on disk, and would need the admin's key and accounts' keys |
| **A process of its own, with the admin's folder** | It is one more thing to run and to back up. But the commands already keep account keys in that folder, and broadcasts do not depend on it |

These were weighed, and only the last was built. `huma` makes the OpenAPI document and the validation from the Go types, so the two cannot drift.
The commands and the API both call `internal/admin/manage`, and a test holds their JSON against each other.

Tokens are files that hold a hash, read at each request. A signed token would need a list of revocations anyway, and then the signature adds nothing.
Tokens in the ledger would let copies of the API share nothing, but the account keys would still have to be shared.

Two of the library's defaults were wrong for us. It refuses `curl -d` for its content type, and it takes `?channel=` for no filter. A script with an
empty variable would have billed one customer for every channel, so an empty filter is refused.

## Ending a broadcast by order

The API could have asked a gateway to end it. But that order would be lost on a gateway that is cut off for a moment, and an owner's key cannot call gateways.
So the channel's record has a counter, and each gateway that sees it rise stops whatever it has of that channel. No broadcast number is needed, because
a gateway reads the ledger afresh before it admits a broadcast: it has always seen the order before it sees a later broadcast.

On `tombola dev`, a suspended ffmpeg had exited 0.33 s after the call began, with the cause on its screen, and the playlist had `EXT-X-ENDLIST`.
The segment in flight gives its position back. As a gap, it would have been reported as a fault of the encoder's uplink.

A deleted channel stays as a record, and its playlist group never forgets a name, so positions go on. Only the same account can have the name again.
That keeps old links from showing a stranger, keeps a name's usage with one account, and means that a check of ownership cannot go stale.

## SRT's passphrase

SRT sends its stream id in the clear even when it encrypts. So a passphrase for a whole gateway, with the key in the stream id, would hide the video and show the key.
The stream key cannot be the passphrase either: the listener needs the passphrase itself, and gateways have only the key's hash.

So the passphrase is derived from that hash, and the stream id is the channel's name. Nothing new is stored, and rotating the key changes both.
The price is that the hash now lets its holder broadcast by SRT. Only the owner, the admin, gateways and ledger nodes have it, and so do backups.

The first try with ffmpeg was rejected: the code that finds a key in a stream id returns nothing for a bare name.
