# A stored run that cannot be changed unnoticed

Batches and plans had checksums in 0.2.0, but `run.json` had none. Changing `"promise":0.99` to `0.09`
turned `broken` into `kept`.

## Where the proof lives

A checksum in the file is easy. But runs of 0.2.0 must still open, so a file without one must be
accepted, and then dropping the checksum undoes it. Something outside the file must say that one is due.

| Option | Why not, or why |
|---|---|
| The format number of `run.json` | It can be lowered in the same edit |
| The format of the batches | Upgraded hosts could write new batches into an old run |
| A mark on every new database | `report --cluster` can make a new `outcomes.db` for an old run, which would then be refused |
| A mark on `outcomes.db` and `plans.db`, set only when the run is created | Chosen. It is SQLite's `application_id`, so no table or format changes |

Either mark is enough. Someone who rewrites the checksum, or removes both marks, still succeeds: this
is against damage and careless edits.

The checksum is over the file's bytes and the run's id. One over the parsed JSON would survive
reformatting, but would rest on a library printing every double the same way for ever.

A damaged `log.json` is passed over, because no ruling rests on it. A damaged plan is refused instead.
Passing over it could hide that the hosts heard another.

## Read-only copies

SQLite's readers need a database's `-wal` and `-shm` files, and make them if they are gone. In a
read-only copy without them, 0.2.0 passed over the store, and `export` printed a heading and exited 0.
Where they can be neither found nor made, nobody can be writing either. So the file is opened as
immutable if there is no log, and without locks if there is one. Immutable alone would ignore what
is still in the log.

## Room for new causes

A stored byte was `layer * 7 + cause`, so an eighth cause would have changed the meaning of nearly all
of them. A new radix would have needed a format and two readers. But only codes 0 to 118 were in use,
so later causes get 17 codes each from 119 on. That is room for eight.

`not_sent` is not one of them. A phone cannot know it, the plan says it for old runs too, and a stored
cause would have changed what `export` prints.

## The fixtures

`tests/compat` keeps ten runs that 0.2.0 stored, with all that it says of them. They were recorded
before any format, channel or rule changed, and are never recorded again.

## A log that is cut short

A lead said that a truncated `outcomes.db-wal` loses rows with no note. That log is empty after a run, unless the operator was killed or
a reader had the file open at its end. I held it open through a run with a kill and a cut, and then judged copies with the log of
222 kB cut at 28 places. Each was `incomplete`, with a note that counted its unreported outcomes, and a fetch gave the first verdict back.

A log that is cut is the log of an earlier moment, so the directory is that of an operator who was killed then. No note can tell the
two apart for good: only the `-shm` file knows the length, and the first reader rewrites it. So this is no bug.

## The rules in detail, as of 0.6.0

### Earlier versions

| Coding version | Release | Has | Checksum |
|---|---|---|---|
| 1 | 0.2.0 | Random codes, whose source packets may be repeated in rounds | Of the bytes as they are |
| 2 | 0.3.0 | Modes, and g interleaved groups, whose local rows are a Cauchy code of one block each | The same |
| 3 | 0.4.0 | XOR rows in rounds, each of which has every source packet once | In strips |
| 4 | 0.6.0 | The shuffled code | The same |

A plan is stored in the format of its version, and keeps its bytes and digest. `explain` replays it,
and a tower airs it, with its own code and checksum. The planner makes only plans of version 4. The library decodes packets of versions 2 to 4.
