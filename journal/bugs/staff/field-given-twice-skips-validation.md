# A field that is given twice skips the API's validation

**Found by** a tester. `{"playback_policy": "signed", "Playback_policy": "x"}` made a private channel public, and a second `"Account": ""` made a token for every account. `f416694f` does the same.

**Cause.** The library decodes a body twice: into a map, which it validates by the exact name, and into a struct, which takes the last name of any letter case.
Its kin needs no other case: of two objects under one name the map keeps the last, and the struct merges them.

**Fix.** A body in which any object has a name twice gets 422 (`admin/api/fields.go`).

**Test.** `TestTheAPIRefusesAFieldThatIsGivenTwice` failed before the fix.

**Cost.** One more pass over a body of at most 16 KiB.
