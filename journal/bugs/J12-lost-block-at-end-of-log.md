# J12: A lost block near the end of a ledger's log silently drops two commits

Status: fixed
Found by: an independent tester of the fixes, who is a model, as a lead from reading the code.

## How it showed

A block of zeros over the end of the last commit but one made a ledger open without that commit and the next, and
without a word. It was shown on the ledger's class, and not on a running member.

## Cause

A break counted as damage only if a commit and another frame followed it. With the first commit's mark gone, what is
left looks just like one last commit that a power loss tore.

## Fix

The two cannot be told apart, so ledgers, collectors and spools now take both for damage when they start, and salvage
the file. A process that is merely killed leaves neither shape. Readers of a run's directory keep the old rule, since
there a false alarm would cost the verdict.

A lost block within the very last commit can still pass for a write that never ended. Only the other nodes' copies cover
that.

The test found worse. Zeros over the log's first block took the header and the first frame's salt, so that no frame
counted as current, and the whole log was dropped in silence. The salt now comes from the first frame that has one.

## Cost

A needless salvage after some power losses.

## Test

`LedgerTest.ALostBlockOfItsLogBeforeTheLastCommitNeverGoesUnnoticed`.
