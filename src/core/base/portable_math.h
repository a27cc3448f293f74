// exp and log from IEEE 754's basic operations alone. The C library's results differ in the last
// bit between versions and CPUs, which would change losses and plans. These never do, and are
// good to about 1e-15.
#pragma once

namespace layercast::inline base {

double portable_exp(double x);

// The natural logarithm of x >= 0.
double portable_log(double x);

}  // namespace layercast::inline base
