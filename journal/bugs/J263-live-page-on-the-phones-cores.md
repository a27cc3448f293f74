# J263: The live page's threads run on the cores that are set aside for the phones

Status: fixed
Found by: the fixer of tests that fail by luck, who is a model. The fix of H12 left it.

## How it showed

Case H12 was rewritten to read the CPUs that each thread may use. 17 threads of `run` could use all six.

## Cause

The operator confined only its own thread, and those that it started later. The live page's are older. They outrank the phones, and a first look at
the page takes about a second of CPU. We did not count the misses that this causes.

## Fix

It confines all its threads, and frees them all when the nodes end.

## Cost

In such a run the page shares the back end's cores.

## Test

`tests/cases`, case H12.
