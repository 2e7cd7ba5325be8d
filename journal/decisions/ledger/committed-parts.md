# Parts in the one history

## The problem

A [signed part](../checks/signed-parts.md) may be shown only once every gateway would show the same, and a second gateway holds its bytes.
So each part is committed to its position's slot, and the store holds a segment as its parts.
