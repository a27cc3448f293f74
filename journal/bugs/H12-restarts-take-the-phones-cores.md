# H12: On a local run, restarts of the back end make phones miss

Status: open
Found by: an independent tester of the hosts, who is a model.

## How it showed

With the advised crowd, a tower, two store members and three collectors restarted together, four times. The segments at the restarts
had 175 to 16,170 misses, in 6 runs of 7. Calm segments had none.

## Cause

Sizing allows those nodes a steady tenth of a core, and nothing for their starts. They run at nice 0, above hosts and receivers.

## Fix

None was tried. The only machine at hand had three to four times as many busy threads as cores, so it could neither time a start
nor show that a reserve is enough. The advised crowd is now somewhat smaller for other reasons (H3, H4, W3), which is no cure.

Left to try, on a quiet machine:

- Measure the CPU that each role takes to start. Find the most that the scenario's faults start within one deadline, and charge it to
  the time that the spread leaves, as the receivers' wakes are. Small crowds on two cores must stay accepted.
- Start restarted nodes of a local run at a low priority. At nice 19 the tester saw no miss in three runs of four. But an unprivileged
  process cannot raise its priority again.

## Cost

None.

## Test

`tests/bugs`, case H12. One pass proves nothing.
