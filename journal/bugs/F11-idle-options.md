# F11: Options that silently do nothing

Status: fixed
Found by: an independent tester of input files, who is a model.

## How it showed

Removing a misspelt key removed nothing. A later `--vary` overwrote an earlier. A second `--where` for one column replaced the first, and a misspelt value switched the guard off.

## Cause

The schema never saw a key that was removed, and options were applied one over another.

## Fix

A removal that finds nothing leaves a null, which the schema takes for no value, but still refuses under an unknown key. Refusing every such removal
would break the page's advice, which cannot know what the file has. `--vary` is as in L9. A key that comes twice in `--where` is refused.

A `"!VALUE"` that no row has is still taken, since one spot of many may have no such loss. But the column stays under F1's guard, which then refuses the real marks.

## Cost

None.

## Test

`tests/cases`, case F11, and `Load.RemovingAKeyThatIsNotThereIsRefusedOnlyIfItIsUnknown`.
