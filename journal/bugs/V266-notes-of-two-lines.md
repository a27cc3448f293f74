# V266: A quoted cell that begins with a line break is refused

Status: fixed
Found by: an independent tester, a model.

## How it showed

Valid CSV had "a stray quote". No release had this.

## Cause

V194 looked only at the opening quote.

## Fix

Both quotes must be cells of their own.

## Cost

None.

## Test

Case V266.
