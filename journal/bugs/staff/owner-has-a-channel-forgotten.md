# An owner could have a suspension and its usage forgotten

Found by a model-run attempt to break [the forgetting of deleted channels](channels-are-kept-for-ever.md), which had caused it.

## How it showed

An owner deleted a suspended channel, and made and deleted 100,020 others in 145 s. A minute later it created the first again. That broadcast, and its usage of that very hour was gone.

## The cause

The oldest deleted channel was forgotten by count alone, and an owner controls the count.

## The fix

A suspended channel is never forgotten, and no other until 62 days after its deletion, which outlasts a month's bill. They are counted in rounds, so no wrong clock shortens them.

## Test

`TestAnOwnerCannotHaveASuspensionOrRecentUsageForgotten`, in `internal/ledger/money`.

## Cost

An account can use at most 250,000 names in 62 days. Events of a name that was forgotten still take ids that its last channel had, but two months later at the soonest.
