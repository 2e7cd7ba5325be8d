# A config file with an empty section started a node on its defaults

Found by a model-run test of upgrades and restores, of which only the bug's name was kept. So this is the fault that reading found under that name.

## How it showed

A file that was cut short after `gateway:` started a gateway without its auth webhook. The manual says that a key with no value is an error.

## The cause

The decoder passed over a section with no keys.

## The fix

It is an error, with its line. `gateway: {}` and a file of comments still mean the defaults.

## Test

`TestMistakesAreNamed`, in `internal/cli/config`.

## Cost

A file whose section has only comments must lose that line.
