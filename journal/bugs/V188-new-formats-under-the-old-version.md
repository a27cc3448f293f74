# V188: Nodes with new formats linked with those of 0.6.0

Status: fixed
Found by: an independent tester, a model.

## How it showed

At da52f6c8, with the collectors left on 0.6.0, `status` called all nodes ready. The run aired, and no report was acknowledged until they were upgraded.

## Cause

The formats had risen, and the version that links compare had not.

## Fix

The version is 0.7.0. The library's interface is unchanged, so it keeps its soname.

## Cost

None.

## Test

`tests/cli/test_init.py` checks that another version is refused. The tester's own case needs a build of 0.6.0, so it was run by hand.
