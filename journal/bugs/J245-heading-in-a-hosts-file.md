# J245: `address` or `---` in a hosts file becomes a host

Status: fixed
Found by: an earlier tester of the readers, who is a model, and who left it as a lead.

## How it showed

`init` wrote keys for a host that no machine would ever start.

## Cause

Both pass for host names. The fix of F12 refused only lines of several words.

## Fix

A line of dashes is refused, and so is a first line that is a usual heading, such as `address`, `hostname` or
`private_ip`. Any other title of one word still cannot be told from a name.

## Cost

A machine that is really called `server` must not come first.

## Test

`tests/cases`, case J245. `Placement.AHostsFileHasNoHeadingAndNoRule`.
