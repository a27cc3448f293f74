# S462: Two members of one name oust each other for ever

Status: open
Found by: a model that tried the real programs as an operator.

## How it showed

A machine was cut off, taken for lost, and replaced. It then came back with its member still running. Each of the two removed the other from etcd, about once a second.
Runs were still `kept`, and `status` often called every node ready. When another member was lost, the store stopped.
Two towers, hosts and collectors of one name spoilt no outcome in that trial.

## Cause

A node's own word always counts in the [registry](../registry.md), and a member that joins removes whoever had its name.

## Why it is open

No clock or disk says which of the two is the newer. One that gave way wrongly could keep a true replacement out.

## Test

`tests/cases`, case S462.
