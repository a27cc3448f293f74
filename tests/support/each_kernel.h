#pragma once

#include <gtest/gtest.h>

#include <string>

#include "core/field/kernel.h"

namespace layercast {

// A suite whose tests run once with each kernel that this CPU has.
class KernelTest : public testing::TestWithParam<const Kernel*> {
 protected:
  const Kernel& kernel() const { return *GetParam(); }
};

#define LAYERCAST_FOR_EACH_KERNEL(Suite)                                                        \
  INSTANTIATE_TEST_SUITE_P(, Suite,                                                             \
                           testing::ValuesIn(usable_kernels().begin(), usable_kernels().end()), \
                           [](const auto& test) { return std::string(test.param->name); })

inline void PrintTo(const Kernel* kernel, std::ostream* out) { *out << kernel->name; }

}  // namespace layercast
