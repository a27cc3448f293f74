# F12: Every word of a hosts file becomes a host

Status: fixed
Found by: an independent tester of input files, who is a model.

## How it showed

Two lines such as `192.0.2.5 node5` made four hosts. Titles and remarks became hosts too, and with CR alone a comment swallowed the rest.

## Cause

The file was split as `--hosts` is.

## Fix

A line with more than one word is refused by its number, and so is UTF-16. Lines end at CR too. A title of one word still passes for a name: nothing in a file can tell those apart, and `init` prints the number of nodes.

## Cost

A file with several addresses on a line, which the manual never allowed, is refused.

## Test

`tests/cases`, case F12.
