# A slate of a turned photo lay on its side

**Found by** an outside test. A JPEG whose XMP came before its EXIF, or a PNG with an `eXIf` chunk, was not turned. And a banner of 1920 by 400 got 422, though the manual allows it.

**Cause.** The library reads an orientation only from a JPEG's first APP1 segment. The banner met a limit of 4 to 1, which kept the short side from shrinking to nothing, and which the manual never named.

**Fix.** `slate/orientation.go` finds the EXIF in either format. A picture past 4 to 1 gets black bars up to that, and the refusal is gone.

**Cost.** About 70 lines of parsing. A picture that is already stored stays as it is until it is set again.

**Tests.** `TestAnOrientationCountsWhereverItIsInTheFile` holds all eight orientations against the library's own. `TestAnImageKeepsItsShapeWithinTheLimits` has two banners.
