# A token that was made during its maker's revocation kept its name

**Seen.** A tester raced the two. The new token was refused and not listed, as it should be, but its name then got 409, in 19 of 25 tries.

**Cause.** Its file was written after the revocation had swept the folder.

**Fix.** Making a token first removes a file of that name whose maker is gone.

**Test.** `TestATokenThatWasMadeDuringItsMakersRevocationHoldsNoName`.

**Cost.** One more read for each new token.
