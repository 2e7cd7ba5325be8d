# Imported stream keys

A key from another service is found by its hash, and from then on travels as if it had been issued here.

## The problem

A platform that moves here has thousands of streamers, each with a key saved in OBS. Our keys are `CHANNEL.SECRET`, and three things relied on that:

- An ingest process chooses a gateway, and counts memory, by the channel that the key names.
- Logs hide whatever looks like `.` and 26 letters.
- The hash of the key is also the creation's request id. The channel's creation id and its SRT passphrase come from it.

## Options

| | Changes | Why not |
|---|---|---|
| Store the imported key's hash as `stream_key_hash`, and pass the channel beside the key everywhere | All 12 callers of `ChannelOf`, and the link between ingest and gateways | The creation id is in every playback token, so a viewer could test guesses of a weak key offline. A deleted channel could not be made again with its key, since a repeated hash marks a late copy of a request. No pattern tells such a key from other text in a log |
| Have the platform rewrite keys in a proxy | None | RTMP and SRT have no proxy that does so |
| **A second hash, and a stand-in** | One call at each way in | Chosen |

The channel still gets a random key, which nobody is shown, and `imported_key_hash` beside it. `ingest.Server.Authorize` has a gateway find the channel by that hash.
It then replaces the key by `CHANNEL.` and 26 letters of a hash of the key. Only the first call of a connection has the key itself.

The stored hash is that of those 26 letters, so one record checks both forms, and what gateways hold opens nothing.

## What it took besides

- A gateway may not hold every channel, so it cannot keep a whole index. A hash that it lacks goes with its next read of the ledger, as a name does. Strangers therefore cause no more reads than before.
- I expected many errors to quote a peer. One does: the name of a bad upload. It now hides the key as it was sent.
- The API logged each request's body, on the grounds that no call takes a secret. `manage.Secret` can be read from JSON but not written.
- `tombola publish` signs the channel's name before it has asked anybody, so it needs `--channel` with such a key.
- A refusal of a taken key would let a customer test keys. So the ledger refuses any import but staff's, before it looks at the key.
- Importing the same key to the same channel again succeeds, so a script that broke off can simply be run again.
