# The lab's report counts a late void as pay

**How it shows.** With books of 20 s, the cheat `endless` seemed to keep 7 to 27% of the price of jobs that it never finished. `0855db6f` shows it too. With books of 30 s it keeps nothing.

**Cause.** The report takes a ticket as standing unless an inspection listed its void, and a book's list is dropped at its draw. A short book is used until 10 s before its draw, and such a ticket can take 18 s to be made void.
In the run that I traced, the report gave the cheat 76. The ledger's final total of voids for one book was exactly 76 more than its last list.

So the ledger had the void, and the cheat was not paid. The report errs against the product, and is left as it is. Scenarios that judge a cheat's pay need books of 30 s or more.
