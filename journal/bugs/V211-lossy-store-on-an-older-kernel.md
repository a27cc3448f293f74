# V211: Before Linux 6.15, 18% of loss can take segments off air with a short `plan_ahead`

Status: open
Found by: the fixer of O62, who is a model, as what that fix left.

## How it showed

The case of B103 ran for 80 segments under a filter that refuses `TCP_RTO_MIN_US`. With plans 3 s ahead, one run of three had 2 segments off air. No older kernel was tried.

## Cause

Each lost packet stalls a connection for at least 200 ms, and a commit takes several exchanges in turn.

## Fix

The members' proxies of [O62](O62-lossy-store-without-the-options.md) cannot help, since the kernel lacks the option for their sockets too. Carrying etcd's peers and the towers' requests over datagrams would. That was not built.

## Cost

Air time, and only with a `plan_ahead` far below the default.

## Test

Case V211, which is expected to fail. It depends on chance.
