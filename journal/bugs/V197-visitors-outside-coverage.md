# V197: The count of phones outside coverage leaves out visitors

Status: fixed
Found by: an independent tester, a model.

## How it showed

186 phones were never judged, and the verdict said 14.

## Cause

The note and the page counted only a group's own phones.

## Fix

Both name the visitors too.

## Cost

None.

## Test

Case V197.
