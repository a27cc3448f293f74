# S162: `--set` cannot reach a standard's mode

Status: fixed
Found by: trying carriers with SINR and renditions, before any release had them.

## How it showed

`--set mode.mcs-9.sinr_db=6` was refused as an unknown key.

## Cause

A path leads only into tables that the file has, and a standard's modes need none.

## Fix

The table is made when a path names it.

## Test

`CarrierKeys.AThresholdCanBeSetWithoutItsTable`.
