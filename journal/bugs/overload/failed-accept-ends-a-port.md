# One failed accept left a port open and dumb

Found by a model's reading of the gateway, and shown by a model-run test of the core.

## How it showed

The system can refuse an `accept` for lack of memory or buffers. After one such refusal a gateway's HTTP port never answered again, while `/readyz` said 200.

## The cause

net/http retries only the errors that Go calls temporary, and `ENOMEM`, `ENOBUFS` and `EPROTO` are not among them. Four servers ignored what `Serve` returned, with a comment that it retries.

## The fix

Every TCP port accepts through `connlimit.Retrying`, which fails only once it is closed. RTMP's own retry is gone.

## Test

`TestAPortGoesOnAfterAFailedAccept`, in `internal/transport/connlimit`.

## Cost

None.
