# T315: Links wait at a hung node's old address, though it has been replaced

Status: fixed
Found by: an independent tester, a model.

## How it showed

Hosts waited 12 s for a hung tower while its replacement was on air, and 200 of 960 outcomes were `feed`. `status` never found the replacement (T307).

## Cause

The old machine's kernel took the connection, and the link waited out the handshake.

## Fix

News of a move makes every link to that node dial anew, unless it is open. An open one closes after 3 s of silence as before, since two
processes of one name would otherwise close it every second. So the ledgers' links, whose time stands still between commits, keep the
rule of [S463](S463-towers-wait-at-a-members-old-address.md).

## Cost

None.

## Test

`Links.LeaveAHungProcessWhenItsNodeHasMoved` and `Links.StayOpenWhenASecondProcessClaimsTheName`.
