# Saving what a damaged store still has

## The problem

A store of reports is three SQLite tables: runs, writers with their lists of segments, and reports under short numbers for both. Nodes
believed the lists (O10, R5, R6), and salvage needed the header, the schema and the lists to be sound (R13). In a tester's sweep of
4,266 single flips in a small spool, 1,161 lost every report and 311 more lost several.

## Options

| Salvage by | Why not, or why |
|---|---|
| SQL, without our own checks | SQLite still needs the header, the schema and each page on the way to a row. One flip in a page's count of cells hides its neighbours. Not built. |
| `sqlite3_recover` | It is part of SQLite's shell, and not of its library. It also sees only what the log's recovery has left. Not built. |
| Walking the pages ourselves | It trusts each page's header and pointers. Not built. |
| **Trying every offset for a record** | Chosen. It is the least code of the three that read bytes, and trusts nothing. |

A record starts with its size and a header whose types must add up to that size, which rejects nearly every offset. A report's checksum
covers its whole key, and rejects the rest. The names behind the short numbers lie twice in the file, in a table and in its index, so one
page may be lost. Both copies are tried, and the checksum picks.

`DamagedStore` flips bits in every page's header and a sample of the rest. No flip loses more than one report.

A report that was erased, or never committed, may come back this way. That is harmless: it is true, and is erased again.

## The log

SQLite reads a log up to the first frame that fails its checksum, and writes over the rest. It has to, since a power loss may tear the
last transaction. But a commit that another frame of the same salt follows had been synced, so a break before it is damage. A failed write
can leave frames that look like that. The only cost then is a needless salvage.

## Cost

A store of a million reports (1,000 hosts, 1,000 segments, 112 MB), in the page cache of a busy machine:

| Step | Time |
|---|---|
| Verifying it | 0.5 s |
| Salvage, with a commit for each 1,024 reports and a vector for each guess | 43 s |
| Salvage, with a commit for each 4 MB and no vector | 32 s |
| The same, trying first the name that last fitted | 35 s |
| The same, with a checksum test that does not throw | 9 s |

Both first guesses at the cause were wrong. A profile showed the time going into exceptions, one for each wrong guess at a key.
