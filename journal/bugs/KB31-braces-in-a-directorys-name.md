# KB31: `video.files` fails under a directory whose name has `{layer}`

Status: open
Found by: a model's reading of e09af1e2.

## Cause

The pattern is joined to the scenario's directory before its fields are filled in, and the settings store it as one text. A fix must store the two apart. It was not tried.

One member's full disk also kept the store down once, in an upgrade from 0.2.0. That was not reproduced.

## Test

`tests/cases`, case KB31, which is expected to fail.
