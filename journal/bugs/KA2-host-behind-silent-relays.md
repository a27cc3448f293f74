# KA2: A host that is still fed can count as `gone`

Status: fixed
Found by: a model's reading of the journal and the manual of c1d3c1c7.

## How it showed

Only on made-up records. A host was proved gone while a relay that reached no collector could still feed it.

## Cause

[S360](S360-silent-relay-with-no-phones.md) took a relay with no phones to have named its children if it was on the roll. But its supervisor
puts it there too, and so does a parent with no phones. And the children of such a parent did not count as fed, so their silence held up no proof.

## Fix

The roll says which hosts were named as children, and which relays did the naming. A proof needs the word of every host that anybody fed.

## Cost

A relay with no phones sends its list every 0.4 s even if that is empty.

## Test

`SilentHost.OrByOneThatOnlyAnotherWithNoPhonesFeeds`, and the two tests that begin with `SilentHost.MayBeFedBy`.
