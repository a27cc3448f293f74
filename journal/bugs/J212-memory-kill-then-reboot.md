# J212: A kill for lack of memory passes for a loss of power if the machine reboots before the node starts

Status: fixed
Found by: a fixer of the verdict, who is a model, from a limit that the manual admitted.

## How it showed

A host was killed while the kernel's count of such kills rose, and its machine rebooted before the node ran again. The gap was `down`, and the run `kept`.

## Cause

The process gets no notice of its death, and the kernel's count ends with the boot. The disk is then the same as after a plain kill or a loss of power, each of which must leave nothing in doubt.

## Fix

A host looks at its memory every 0.9 s, and syncs into `progress` whether under a tenth is free. If a reboot has taken the kernel's count, a death after such a look is `in_doubt`.
A crowd that is too large for the memory is refused before air time.

What is left is an allocation that takes over a tenth of the memory between two looks. That counts as a crash from outside, so the gap is `down`.
No program that has only its own processes, disk and links can tell it from one. Take two histories that are the same until an instant t:

| | At t | Then | Needs |
|---|---|---|---|
| A | Another program takes the last memory, and the kernel sends `SIGKILL` to every process of the node, as `memory.oom.group` does | The machine reboots | Not `kept`, since overload is never absence |
| B | Somebody sends `SIGKILL` to the same processes | The same | `kept`, since one kill leaves nothing in doubt |

1. Before t, every process has read and done the same in both.
2. `SIGKILL` runs none of a process's code. So from t until the reboot nothing of ours runs on that machine, whatever the design.
3. The kernel closes the same links and keeps the same writes in both. So peers and disks get the same.
4. The kernel's count and its log end with the boot. So the successor reads the same.

Every design thus gives both one verdict, and it is wrong for one. The proof fails only where something outside the product keeps the kernel's log and lets the node read it, or where
a process of the node survives. A supervisor that survives already records the finding.

We built a witness, which is kept in [memory-kill-witness.patch](../patches/memory-kill-witness.patch). A host forks a detached process as it starts. That waits
for the host's end, compares the count, and syncs the finding into `progress`. Each history ran twice, with a reboot before the next start:

| History | Verdict |
|---|---|
| The count rises, and the host and its receivers are killed | `incomplete`, with the gap in doubt |
| The same, and the witness is killed with them | `kept` |
| The count rises only after the death, as in the case. A kernel counts first. | `kept` |

So it only moves the fault. A supervisor already starts the node again at once, which syncs the same finding. What is left is `--once`, and there the second history is a usual one:
a container ends with its first process, and `memory.oom.group` kills a whole control group. For the rest, each host would need one more process, which outlives the node,
needs somebody to collect it, and writes to a data directory that it has no claim on. We left it out.

| Option that was not built | Why not |
|---|---|
| Doubt every gap that spans a reboot | It is sound, but makes B `incomplete`. The third promise says that a host which loses power affects only itself, and every schedule with such a fault demands `down`. |
| Peers note that the links were closed, and did not fall silent | An orderly reboot closes them too |
| Read the last boot's kernel log | It needs rights, and a log that persists |

## Cost

A loss of power is in doubt on a machine that is merely full.

## Test

`tests/cases`, case J212. It had history A with no shortage beforehand, which no design can pass. Its memory now runs short first, and the first form is [V132](V132-sudden-memory-kill-then-reboot.md).
