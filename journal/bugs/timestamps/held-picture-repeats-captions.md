# A held picture repeated its captions

Found by a model-run test of odd inputs.

## How it showed

While a screen was still, each segment showed the last two characters of the captions again.

## The cause

Each such segment begins with the last picture, whose bytes held its captions. A first picture that is shown early, for video that starts late, had the same fault.

## The fix

Both copies lose their caption messages, and keep all others.

## Tests

`TestAPictureThatIsHeldShowsItsCaptionsOnce`, in `internal/ingest/segmenter`.

## Cost

None.
