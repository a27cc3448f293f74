# J262: The number of receivers that "would do" is refused too

Status: fixed
Found by: the fixer of tests that fail by luck, who is a model.

## How it showed

Case K9's layout was refused with "--receivers-per-host 67 would do". 67 were refused with the advice of 27, in both tries.

## Cause

The hint took a look to cost the same with fewer receivers. But each then has more phones, and in the first segment its first phones meet cold caches.
Sizing measured about 0.5 ms for a receiver of 2.5 phones, and 1.2 ms for one of 7.4.

The refusals themselves were right. Forced, 67 decoded their last phone at 992 ms of 1,000, and 100 missed 236 outcomes. Eight accepted runs, from 22 to the limit at 45, missed nothing.

## Fix

The hint charges a look in proportion to the phones that a receiver of the sample would have, which is the most that it can grow. Measuring again for each candidate
would give a closer number, at up to half a second each.

## Cost

The hint is lower than it need be: 20, where 45 do.

## Test

`Sizing.ChargesReceiversWhatTheyCostOnThisMachine`. A case that followed the hint showed the bug in only one run of four, since the hint varies, and was dropped.
