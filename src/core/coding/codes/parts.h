// What the codes' types are declared with. code.h says what each must give.
#pragma once

#include "core/base/bytes.h"
#include "core/coding/packet_role.h"
#include "core/coding/rows/coefficients.h"

namespace layercast::inline coding {

class RepairRows;
struct DecodeCost;
struct Hearing;
struct Solvers;

}  // namespace layercast::inline coding
