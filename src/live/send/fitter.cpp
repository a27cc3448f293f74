#include "live/send/fitter.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <numeric>
#include <set>
#include <stdexcept>
#include <utility>

#include "core/api/plan_state.h"
#include "core/planner/report/peaks.h"
#include "core/planner/run/planner_memory.h"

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

Fitter::Fitter(std::shared_ptr<const BroadcastPlan::State> plan, const SecretKey& key)
    : plan_(std::move(plan)),
      strict_(BroadcastPlan(plan_), key),
      lenient_(BroadcastPlan(plan_), key, Oversize::kShed) {
  std::set<RenditionSizes> distinct;
  for (std::uint32_t segment = 0; segment < plan_->planner.scenario().segments; ++segment)
    distinct.insert(BroadcastPlan(plan_).layer_bytes(segment));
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
      return {*std::move(sent), plan_->assessment.feasible};
    if (std::optional<SentSegment> sent = within_headroom(segment, renditions))
      return {*std::move(sent), false};
    if (kept > lowest + 1) renditions[kept - 1].clear();
  }
  SentSegment sent =
      lenient_.encode_unsigned(segment, padded(renditions, rounded(sizes_of(renditions))));
  if (sent.packets.empty()) sent = lenient_.encode_unsigned(segment, renditions);
  return {std::move(sent), false};
}

// As `plan` prints it: each group still has its promise on average, with no certificate.
std::optional<SentSegment> Fitter::within_headroom(std::uint32_t segment,
                                                   const std::vector<Bytes>& renditions) {
  if (!headroom_) headroom_ = video_headroom(plan_->planner).value_or(0);
  const RenditionSizes sizes = sizes_of(renditions);
  for (const RenditionSizes& foreseen : foreseen_) {
    RenditionSizes cover = rounded(sizes);
    for (std::size_t index = 0; index < cover.size(); ++index)
      cover[index] =
          std::min(cover[index], static_cast<std::uint32_t>(foreseen[index] * *headroom_));
    if (!is_within(sizes, cover)) continue;
    if (!keeps_promises_in(foreseen)) break;
    SentSegment sent = lenient_.encode_unsigned(segment, padded(renditions, cover));
    const auto is_served = [&](const Group& group) {
      const std::uint32_t target = group.target_layer;
      return target == 0 || sizes[target - 1] == 0 || sent.is_sent[target - 1];
    };
    if (!sent.packets.empty() && std::ranges::all_of(plan_->planner.scenario().groups, is_served))
      return sent;
    break;
  }
  return std::nullopt;
}

// The encoder also takes a foreseen peak that the run sheds, and with the best effort any size.
bool Fitter::keeps_promises_in(const RenditionSizes& cover) {
  const auto certify = [&] { return plan_->planner.memory().keeps_promises_in(cover); };
  if (std::ranges::count(foreseen_, cover) == 0) return certify();
  if (!is_foreseen_certified_.contains(cover)) is_foreseen_certified_[cover] = certify();
  return is_foreseen_certified_[cover];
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
      // Where the user has insisted on a plan that keeps no promise, there is none to make room
      // for.
      if (plan_->assessment.feasible ? keeps_promises_in(cover) : !sent.packets.empty()) {
        if (!is_foreseen) remember(certified_, cover);
        return sent;
      }
      remember(refused_, cover);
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
