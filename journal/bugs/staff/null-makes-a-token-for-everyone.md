# A null account made a token for every account

**Seen.** A tester sent `"account": null` to `POST tokens`, as a backend with an unset variable would. The token rotated another account's stream key. A null `expires` never expired, and a null `playback_policy` made a public channel.

**Cause.** The OpenAPI file forbids those nulls, but the library skips them when it validates, and they decode as absent fields. One field had been guarded by itself before.

**Fix.** Every call's body is compared with its schema, at any depth and in any letter case, and a forbidden null gets 422.

**Test.** `TestTheAPIRefusesANullThatItsSchemaForbids`.

**Cost.** A backend that sent null for "no change" must leave the field out. Each body is decoded once more.
