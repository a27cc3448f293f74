#include "core/coding/code_record.h"

#include <nlohmann/json.hpp>

#include "core/coding/codes/shuffled_rule.h"
#include "core/coding/versions.h"

namespace layercast::inline coding {
namespace {

struct Recorder {
  CodeRecord operator()(const RandomCode& code) const {
    return {code.field, code.copies, code.density};
  }
  CodeRecord operator()(const ShuffledCode& code) const {
    return {.weight = code.weight, .globals = code.globals, .shuffled = true};
  }
  CodeRecord operator()(const DrawnCode& code) const {
    return {
        .weight = code.weight, .globals = code.globals, .shuffled = true, .sturdy = code.sturdy};
  }
  CodeRecord operator()(const RoundCode& code) const {
    return {.copies = code.copies, .weight = code.weight, .globals = code.globals};
  }
  CodeRecord operator()(const GroupedCode& code) const {
    return {.groups = code.groups, .globals = code.globals};
  }
};

}  // namespace

CodeRecord record_of(const LayerCode& code) { return std::visit(Recorder(), code); }

LayerCode code_of(const CodeRecord& record, LayerSize size, std::uint32_t coding_version) {
  if (record.shuffled && coding_version <= kLastWithDrawnRows)
    return DrawnCode{{record.weight, record.globals}, record.sturdy};
  if (record.shuffled) {
    return ShuffledCode{{record.weight, record.globals},
                        code_of_weight(size, record.weight).value_or(ShuffledCode()).waste};
  }
  if (record.weight > 0) return RoundCode{record.copies, record.weight, record.globals};
  if (record.groups != 1) return GroupedCode{record.groups, record.globals};
  return RandomCode{record.field, record.copies, record.density};
}

nlohmann::ordered_json code_json(const LayerCode& code) {
  const CodeRecord record = record_of(code);
  return {{"copies", record.copies}, {"density", record.density}, {"field", record.field},
          {"groups", record.groups}, {"globals", record.globals}, {"weight", record.weight}};
}

}  // namespace layercast::inline coding
