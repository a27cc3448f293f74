# B102: After an upgrade from 0.4.0, a node whose metrics were read cannot start for a minute

Status: fixed
Found by: an independent tester of the store's fixes, who is a model.

## How it showed

Members of 0.4.0 were read, stopped, and started as the new release. Each start found the metrics port in use.

## Cause

0.4.0 listened with `SO_REUSEPORT` alone, and the new server with `SO_REUSEADDR` alone. Linux binds over a closed connection
only if the two share an option.

## Fix

The metrics port sets both.

## Cost

It no longer keeps out a listener of the same user that sets `SO_REUSEPORT`. The node's first port still keeps out a second node.

## Test

`tests/cases`, case B102, which leaves such a connection behind itself.
