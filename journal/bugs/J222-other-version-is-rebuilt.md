# J222: A store of another version is said to be "being rebuilt"

Status: fixed
Found by: a fixer of the store, who is a model, from a tester's lead.

## How it showed

`report --cluster --list` against members of 0.4.0 waited, and said that each was being rebuilt.

## Cause

A client looked only for its own version's key `open/VERSION`, and a generation that is being filled lacks that too.

## Fix

It reads every version's, and names the one that it finds. The last attempts before the deadline had a millisecond each, and their
"no answer" replaced what the members had said. It no longer does.

## Cost

None. The command still waits for `--wait`, since members may be in the midst of their upgrade.

## Test

`StoreClientTest.NamesTheVersionOfAStoreThatIsClosedToIt`. There is no case, since that would need a second release's program.
