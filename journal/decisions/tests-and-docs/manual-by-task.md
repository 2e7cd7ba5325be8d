# A manual sorted by task, and a journal sorted by area

## The problem

The README of `0855db6f` had 2,188 words. A newcomer met two commands, dense figures and 1,243 words of corner cases before the first link to a guide, and no page said how to get started.
The manual had a page for each role, so `broadcasters.md` held four protocols, renditions, refusals and limits in 3,645 words.
The journal was one folder of 450 files. Its index was kept by hand, listed 317 bugs in one table, and was a file that every change had to edit.

## Options

| Option | For | Against |
|---|---|---|
| Keep the pages, and add one on getting started | No link breaks | The long pages stay, and each new feature lengthens one |
| Getting started, tasks, reference and internals | A reader who wants to do one thing opens one page. A feature gets a page of its own | Every link moves |
| A generated site | Search and a side bar | A build step, and the pages are read in the repository and in the archive anyway |

The second was chosen. A script split the pages at their headings and rewrote the links, and the test of dead links found none left over. The README came to 488 words.

For the journal's index there were two ways to keep each entry's subject: front matter in 450 files, or the title that each already had. The titles were good enough, so the index is made from those.
An entry that has been replaced now says so in its own first paragraph. Before, only the index did, and a reader who came by a link or a search never saw it.
Bugs were sorted into areas by patterns on their names, so a few may sit in a neighbouring area.
