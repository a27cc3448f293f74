# KA26: Some cases fail beside a busy neighbour

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: H2, H3 and H12 fail beside a busy neighbour, and H12 has failed CI. B122, C3, C9, C12, C23 and O38 failed under load, and were left.
  The cause was never proved.
- Sources: journal/decisions/steady-tests.md; journal/decisions/test-scheduler.md.
- Tried: A smaller advised crowd. The heavy ones run alone.
- Fix (not tried): They may show KA10, so treat them as the product's.
- It was not reproduced for this page.

## A count at abbf2dba

222 real-time cases ran once each, seven at a time on ten cores that compilers shared. One failed: in C14, a restarted host took 2.1 s to its first link,
which was not traced. With fourteen at a time on five cores, which were then always busy, 8 of the first 24 failed.
