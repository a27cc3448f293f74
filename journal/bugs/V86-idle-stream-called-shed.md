# V86: `plan` calls an idle stream's segments shed, though its phones reach their target

Status: fixed
Found by: an independent tester, a model.

## How it showed

With `--best-effort`, `plan` shed four segments and the verdict none. The share was 95.4%, for a `predicted` of 90%.

## Cause

The search asks one packet for an empty base, so that there is a header. The figures took a base without it for shed, though any layer's
packet has that header.

## Fix

`Split::sent` follows the phones' rule, and all figures go by it. Only the search goes by the tables' rule, `Split::served`.
Teaching the tables of other layers' headers would change the plans themselves, and was not built.

## Cost

None.

## Test

Case V86.
