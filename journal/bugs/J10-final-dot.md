# J10: A store whose machines are named with a final dot never starts

Status: fixed
Found by: an independent tester of the store, who is a model.

## How it showed

`init` took a name such as `box.example.`, and the store then never started.

## Cause

The dot went into the certificate, where a name may not have one.

## Fix

Certificates, and the checks against them, leave the dot out. A name with an empty label is malformed. It mattered more
after [S10](S10-host-keys-in-etcd.md), since etcd cannot read a name constraint with either.

## Cost

A tower that already has such a name needs new keys. Clients of etcd look the name up without its dot.

## Test

`Certificates.NameAMachineWithoutItsFinalDot`. No cluster was started under such a name.
