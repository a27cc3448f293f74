# KA30: Some supported systems were never tried

Status: open, with no case
Found by: a model's reading of the journal and the manual of c1d3c1c7.

- What happens: Never tried: a kernel before 6.15 under loss, real systemd, Debian 13, `dpkg -i` on a clean system, etcd 3.6. Tests that were weakened
  and left: races in `std::regex`, and most of the audit under sanitizers.
- Sources: journal/checks/release-0.6.md; journal/checks/checked-tests.md; docs/internals/nodes.md.
- Tried: An unpacked package on Debian 12.
- Fix (not tried): Try the first four on a clean virtual machine.
