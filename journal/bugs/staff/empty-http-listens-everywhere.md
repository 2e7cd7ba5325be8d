# An empty `gateway.http` listened on every interface

Found by a model-run test of upgrades and restores, of which only the bug's name was kept. So this is the fault that reading found under that name.

## How it showed

Other addresses are turned off with `""`. With `gateway.url` set, the same for `http` served plain HTTP on a random port of every interface. `link` did likewise, with `advertise_link` set.

## The cause

The empty address went to `net.Listen`. Only the default of `url` happened to refuse it.

## The fix

Both are refused, by name.

## Test

`TestAnEmptyAddressIsNotEveryAddress`, in `internal/gateway`.

## Cost

A gateway that had either empty must be given an address.
