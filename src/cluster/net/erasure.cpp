#include "cluster/net/erasure.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline net {
namespace {

using Shards = std::vector<std::uint8_t*>;

constexpr double kToleratedFailure = 1e-4;
constexpr std::size_t kTableBytesPerCoefficient = 32;

// What a source shard is multiplied by in a repair shard. Every square part of this Cauchy matrix
// has an inverse.
std::uint8_t coefficient(std::size_t repair_index, std::size_t source_index) {
  return gf_inv(repair_index ^ source_index);
}

void append_row(Bytes& matrix, std::size_t repair_index, std::size_t sources) {
  for (std::size_t source = 0; source < sources; ++source) {
    matrix.push_back(coefficient(repair_index, source));
  }
}

Shards shards_in(ByteSpan bytes, std::size_t length) {
  Shards shards;
  for (std::size_t at = 0; at < bytes.size(); at += length) shards.push_back(&bytes[at]);
  return shards;
}

// outputs = matrix * inputs
void multiply(Bytes matrix, Shards inputs, Shards outputs, std::size_t length) {
  if (outputs.empty()) return;
  const auto rows = static_cast<int>(outputs.size());
  const auto columns = static_cast<int>(inputs.size());
  Bytes tables(matrix.size() * kTableBytesPerCoefficient);
  ec_init_tables(columns, rows, matrix.data(), tables.data());
  ec_encode_data(static_cast<int>(length), columns, rows, tables.data(), inputs.data(),
                 outputs.data());
}

}  // namespace

// A repair shard does not depend on how many follow it, so a lossier link only adds some.
ByteView ShardedMessage::shards(std::size_t sources, std::size_t repairs) {
  ensure(sources + repairs <= kMostShards);
  const Cut cut{message_.size(), sources};
  const std::size_t length = cut.shard_bytes();
  const std::size_t wanted = (sources + repairs) * length;
  if (std::exchange(cut_, cut) != cut) {
    shards_.reserve(wanted);
    shards_.assign(message_.begin(), message_.end());
    shards_.resize(sources * length);
  }
  if (const std::size_t made = shards_.size(); made < wanted) {
    shards_.resize(wanted);
    Bytes matrix;
    for (std::size_t index = made / length; index < sources + repairs; ++index) {
      append_row(matrix, index, sources);
    }
    multiply(std::move(matrix), shards_in(ByteSpan(shards_).first(sources * length), length),
             shards_in(ByteSpan(shards_).subspan(made), length), length);
  }
  return ByteView(shards_).first(wanted);
}

// The number of shards that are lost before enough have arrived is negative binomial.
std::size_t repairs_for(std::size_t sources, double loss) {
  double exactly = std::pow(1 - loss, sources);
  double more = 1 - exactly;
  std::size_t repairs = 0;
  for (; more > kToleratedFailure && sources + repairs < kMostShards; ++repairs) {
    exactly *= loss * static_cast<double>(sources + repairs) / static_cast<double>(repairs + 1);
    more -= exactly;
  }
  return repairs;
}

Assembly::Assembly(Cut cut)
    : cut_(cut), sources_(cut.sources * cut.shard_bytes()), lacking_(cut.sources) {
  std::iota(lacking_.begin(), lacking_.end(), 0);
}

void Assembly::add(std::size_t index, ByteView shard) {
  ensure(!is_whole() && shard.size() == cut_.shard_bytes());
  if (index < cut_.sources) {
    std::ranges::copy(shard, &sources_[index * shard.size()]);
    std::erase(lacking_, index);
  } else {
    repairs_.push_back({index, Bytes(shard.begin(), shard.end())});
  }
  if (!is_whole() && repairs_.size() == lacking_.size()) rebuild();
}

// Taking the sources that arrived out of each repair shard leaves a small system in the others.
void Assembly::rebuild() {
  const std::size_t length = cut_.shard_bytes();
  const std::size_t unknowns = lacking_.size();
  Shards arrived = shards_in(sources_, length);
  Shards lacking;
  Bytes subtraction;
  Bytes system;
  for (std::size_t row = 0; row < unknowns; ++row) {
    Repair& repair = repairs_[row];
    arrived.push_back(repair.shard.data());
    lacking.push_back(arrived[lacking_[row]]);
    append_row(subtraction, repair.index, cut_.sources);
    for (std::size_t column = 0; column < unknowns; ++column) {
      subtraction.push_back(column == row ? 1 : 0);
      system.push_back(coefficient(repair.index, lacking_[column]));
    }
  }
  Bytes remainders(unknowns * length);
  multiply(std::move(subtraction), std::move(arrived), shards_in(remainders, length), length);
  Bytes inverse(system.size());
  ensure(gf_invert_matrix(system.data(), inverse.data(), static_cast<int>(unknowns)) == 0);
  multiply(std::move(inverse), shards_in(remainders, length), std::move(lacking), length);
  lacking_.clear();
}

}  // namespace layercast::inline net
