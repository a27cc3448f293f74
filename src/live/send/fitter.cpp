#include "live/send/fitter.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <numeric>
#include <set>
#include <stdexcept>

namespace layercast::inline live {
namespace {

RenditionSizes sizes_of(const std::vector<Bytes>& renditions) {
  RenditionSizes sizes;
  for (const Bytes& rendition : renditions) sizes.push_back(rendition.size());
  return sizes;
}

bool is_within(const RenditionSizes& sizes, const RenditionSizes& limits) {
  return std::ranges::equal(sizes, limits, std::less_equal());
}

// An empty rendition must stay so.
bool can_pad(const RenditionSizes& sizes, const RenditionSizes& cover) {
  return std::ranges::equal(sizes, cover, [](std::uint32_t size, std::uint32_t limit) {
    return size <= limit && (size == 0) == (limit == 0);
  });
}

// Up by at most 6%, so that similar segments share a certificate.
RenditionSizes rounded(RenditionSizes sizes) {
  for (std::uint32_t& size : sizes) size = round_up(size, std::max(std::bit_floor(size) / 16, 1U));
  return sizes;
}

std::vector<Bytes> padded(std::vector<Bytes> renditions, const RenditionSizes& cover) {
  for (std::size_t index = 0; index < cover.size(); ++index) renditions[index].resize(cover[index]);
  return renditions;
}

void remember(std::vector<RenditionSizes>& list, const RenditionSizes& sizes) {
  constexpr std::size_t kMostKept = 64;
  if (std::ranges::count(list, sizes) > 0) return;
  if (list.size() == kMostKept) list.erase(list.begin());
  list.push_back(sizes);
}

}  // namespace

Fitter::Fitter(const BroadcastPlan& plan, std::uint32_t segments, const SecretKey& key)
    : strict_(plan, key), lenient_(plan, key, Oversize::kShed) {
  std::set<RenditionSizes> distinct;
  for (std::uint32_t segment = 0; segment < segments; ++segment)
    distinct.insert(plan.layer_bytes(segment));
  foreseen_.assign(distinct.begin(), distinct.end());
  std::ranges::stable_sort(foreseen_, {}, [](const RenditionSizes& sizes) {
    return std::accumulate(sizes.begin(), sizes.end(), std::uint64_t{0});
  });
}

FittedSegment Fitter::fit(std::uint32_t segment, std::vector<Bytes> renditions) {
  const auto lowest = static_cast<std::size_t>(std::ranges::find_if_not(renditions, &Bytes::empty) -
                                               renditions.begin());
  for (std::size_t kept = renditions.size(); kept > lowest; --kept) {
    if (std::optional<SentSegment> sent = within_promises(segment, renditions))
      return {*std::move(sent), kept};
    if (kept > lowest + 1) renditions[kept - 1].clear();
  }
  const RenditionSizes cover = rounded(sizes_of(renditions));
  return {lenient_.encode_unsigned(segment, padded(std::move(renditions), cover)), lowest + 1,
          false};
}

std::optional<SentSegment> Fitter::within_promises(std::uint32_t segment,
                                                   const std::vector<Bytes>& renditions) {
  for (const RenditionSizes& cover : covers_of(sizes_of(renditions))) {
    const bool is_foreseen = std::ranges::count(foreseen_, cover) > 0;
    const bool is_known = is_foreseen || std::ranges::count(certified_, cover) > 0;
    const auto rules_it_out = [&](const RenditionSizes& sizes) { return is_within(sizes, cover); };
    if (!is_known && std::ranges::any_of(refused_, rules_it_out)) continue;
    try {
      SentSegment sent = strict_.encode_unsigned(segment, padded(renditions, cover));
      if (!is_foreseen) remember(certified_, cover);
      return sent;
    } catch (const BudgetTooSmall&) {
      remember(refused_, cover);
    } catch (const std::invalid_argument&) {  // A rendition has too many packets.
      remember(refused_, cover);
    }
  }
  return std::nullopt;
}

std::vector<RenditionSizes> Fitter::covers_of(const RenditionSizes& sizes) const {
  std::vector<RenditionSizes> covers;
  for (const std::vector<RenditionSizes>* known : {&foreseen_, &certified_}) {
    const auto cover = std::ranges::find_if(
        *known, [&](const RenditionSizes& limits) { return can_pad(sizes, limits); });
    if (cover != known->end()) covers.push_back(*cover);
  }
  // The scenario's size for all that are within it makes a cover that will serve again.
  const RenditionSizes tight = rounded(sizes);
  RenditionSizes roomy = tight;
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    if (sizes[index] > 0 && sizes[index] <= planned_sizes()[index])
      roomy[index] = planned_sizes()[index];
  }
  covers.push_back(std::move(roomy));
  covers.push_back(tight);
  return covers;
}

}  // namespace layercast::inline live
