# KA10: With no fault, accepted crowds can miss deadlines

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: With no fault, accepted crowds miss deadlines: 9,582 at 13,400 phones a core, 1,041 in a medium match, and 31 under `--fit`. A gap of
  50 ms costs a cohort, and the default margin is now 50 ms.
- Sources: journal/trials-0.6.md; journal/cheap-machines.md; journal/cohorts.md; journal/million.md.
- Tried: More slack; yielding. Other tenants are blamed, without proof.
- Fix (not tried): Record steal time and waits for each missed cohort. Measure such gaps when a machine is timed, and refuse a margin that they would
  break, naming a shorter spread. Playing a cohort again is no cure: it gives phones a second try.
- It was not reproduced for this page.
