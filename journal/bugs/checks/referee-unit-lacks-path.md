# The referee's unit did not find the recommended ffmpeg

A lead from a model-run test of upgrades.

## How it showed

By reading: the recommended build is in `/opt/tombola-ffmpeg/bin`, which only the worker's unit had on its `PATH`. A referee took the system's build, and approved that as the first engine, so workers were refused.

## The cause

`tombola@.service` set no `PATH`.

## The fix

It sets the same as the worker's.

## Test

`TestBothUnitsFindTheSameFFmpeg`, in `internal/cli`. The unit was not run under systemd.

## Cost

A referee whose machine has both builds moves to the recommended one, which must be approved.
