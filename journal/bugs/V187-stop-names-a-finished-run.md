# V187: With both towers down, `stop` names a run that had ended by itself

Status: fixed
Found by: an independent tester, a model.

## How it showed

It said that the run was off the air, and a fetch found it `kept`.

## Cause

It took "not collected" for "on air".

## Fix

Members say which run they know to be past its last block. That costs nothing. If they have all restarted, none can tell, and `stop` names the run.

With a tower down, `stop` still needs the store, since that tower may hold a later run.

## Test

`tests/cases`, case V187.
