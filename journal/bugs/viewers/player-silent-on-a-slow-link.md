# The player did not say that the connection was too slow

Found when `TestPlayerBlamesTheConnectionOnlyIfItIsTooSlow` failed once in a full run. Six more runs passed.

## How it showed

Each segment took 6 s, and for 90 s the page showed no notice. Its state was not recorded, so the cause below is one that gives this, and not certainly the one that did.

## The cause

The player looked at its connection only once a picture had been shown and had then stood still. A session that has had no picture never got there, and each jump to live moves the time.

## The fix

A segment that has taken longer than it lasts is named as the cause whenever there is nothing to play.

## Test

`TestPlayerBlamesAConnectionThatIsTooSlowForAnyPicture`, in `e2e`.

## Cost

None.
