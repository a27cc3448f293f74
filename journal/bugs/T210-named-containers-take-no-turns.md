# T210: Hosts in containers with their own host names take no turns

Status: fixed
Found by: an independent tester of release 0.6.0, who is a model.

## How it showed

Sixteen hosts on two cores missed 9% of the crowd that `--fit` took.

## Cause

A machine's id held its name, to tell clones apart.

## Fix

Hosts that differ only in that name spin at once, and [those that contend](../decisions/admission.md#which-nodes-share-a-machine) are one machine.

## Cost

Half a second before a run on such hosts, however small its crowd.

## Test

Case T210, and the tests of `Mustered`.
