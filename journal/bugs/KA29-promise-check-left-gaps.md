# KA29: The check of 0.6.0's promises left out the full crowd and several faults

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: The promise check ran at three fifths of the advised crowd, on cores 21 to 49% busy. It left out moving nodes, frozen clocks,
  overload, supervisors, backups, the planner and the files. Its reference is the product's own `simulate`. The last repeat was by an author.
- Sources: journal/checks/promise-check-0.6.md.
- Since then: [the check of 0.7](../checks/promise-check-0.7.md) had the full crowd and most of those faults, and [a trial](../measurements/many-hosts-0.7.md) had a cut that heals slowly.
- What remains: 57 of its rows were checked only in part, and three not at all. Its reference is still `simulate`.
