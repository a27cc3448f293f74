// What a run asks of its plans: the promises, and the sizes of its segments.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "core/base/made_once.h"
#include "core/planner/channels/phone_sets.h"
#include "core/scenario/scenario.h"

namespace layercast::inline planner {

// Some phones of a group must get the layers from `first` up to, but not including, `end`.
struct Promise {
  // Of the last of its phones.
  double mean_loss() const {
    const PhoneModel& phone = phones.back().phone;
    return channel::mean_loss(*phone.loss, phone.placement);
  }

  bool needs(std::size_t layer) const { return first <= layer && layer < end; }

  std::size_t group = 0;
  // One phone that may be the worst, or all that are judged if only their mean is promised.
  std::vector<WeightedPhone> phones;
  std::size_t first = 0;
  std::size_t end = 0;
  bool is_mean = false;
  std::size_t stream = 0;
};

// Segments of the same sizes, or a stratum of the run and the one segment that stands for it.
struct SizeClass {
  LayerSizes sizes;
  double share = 1;  // Of the run's segments.
  std::uint32_t segment = 0;
};

// Each different size that is planned for, in the order in which they first come.
std::vector<SizeClass> size_classes(const Scenario& scenario);

// The phones of a group that a run serves in one of its segments. Empty if that never changes.
using Attendance = std::function<double(const Group& group, std::uint32_t segment)>;

// By the scenario's moves, and nobody outside these segments. It refers to the scenario.
Attendance attendance_in(const Scenario& scenario, RangeSet segments);

// By rising group. One with an open delay profile has promises under each.
std::vector<Promise> promises_of(const Scenario& scenario, Protect protect);

// Whether each layer must keep one mode, and those are yet to be chosen.
bool lacks_bearers(const Scenario& scenario);

// Narrows what the planner may do. A plan that is found under a restriction also serves without it.
struct Restriction {
  Scenario applied_to(Scenario scenario) const;
  auto operator<=>(const Restriction&) const = default;

  // The worst phone is protected, where only the group has to be.
  bool worst_phone = false;
  // Of every layer.
  std::optional<std::uint8_t> mode;
};

// Refers to the scenario that it was made from. Several threads may use it at once.
class Problem {
 public:
  explicit Problem(const Scenario& scenario);

  // It lives as long as this one.
  const Problem& under(const Restriction& restriction) const;
  const Restriction& restriction() const { return restriction_; }

  // With these modes, one for each layer. It lives as long as this one.
  const Problem& on_bearers(const std::vector<std::uint8_t>& chosen) const;

  const Scenario& scenario() const { return *scenario_; }
  std::span<const Ladder> ladders() const { return ladders_; }
  std::size_t stream_of(std::size_t layer) const { return streams_[layer]; }
  std::span<const Promise> promises() const { return promises_; }
  std::span<const SizeClass> classes() const { return classes_; }
  // For each class, by their numbers in the run.
  std::span<const std::vector<std::uint32_t>> segments_by_class() const;
  // The classes, with their shares of that group's outcomes.
  std::vector<SizeClass> classes_met_by(const Attendance& attendance, const Group& group) const;
  // Rounded up, so that no layer is empty that some segment has.
  const LayerSizes& mean_sizes() const { return mean_sizes_; }
  std::size_t layers() const { return mean_sizes_.size(); }
  std::uint32_t largest_budget() const;
  std::uint32_t within_limits(double slots) const;

  // If some phone wants only empty layers, the base counts as one packet, since it takes a header
  // to learn that they are empty.
  std::uint32_t source_packets(const LayerSizes& sizes, std::size_t layer, std::uint8_t mode) const;
  // The code that the scenario asks for, before the planner makes it cheaper.
  RandomCode plain_code(std::size_t layer) const;
  // The modes that the layer may be sent in, by rising payload.
  std::span<const std::uint8_t> modes(std::size_t layer) const { return modes_[layer]; }
  bool is_promised(std::size_t layer) const { return is_promised_[layer]; }

  // Whether one slot more can fall much worse than one fewer, as on a trace or a chain with a
  // period.
  bool is_rough() const;
  // Whether some chain is likelier to change its state in a step than independent losses are.
  bool alternates() const;
  // Whether some fades are counted in slots, and so last less time in a larger budget.
  bool counts_slots() const;
  // Whether any phone's losses come in bursts, be it promised anything or not.
  bool has_fades() const;
  // The widest at which a certificate stops, as a share of its limit. It is 0 if every phone has
  // exact odds or a proof.
  double sample_margin() const;

 private:
  struct Restricted;

  const Scenario* scenario_;
  std::vector<Ladder> ladders_;
  std::vector<std::size_t> streams_;
  std::vector<Promise> promises_;
  std::vector<SizeClass> classes_;
  LayerSizes mean_sizes_;
  std::vector<std::vector<std::uint8_t>> modes_;
  std::vector<bool> is_promised_;
  // For each stream, as a number in the plan.
  std::vector<std::size_t> lowest_targets_;
  Restriction restriction_;
  mutable MadeOnce<std::vector<std::vector<std::uint32_t>>> segments_;
  mutable std::mutex mutex_;
  mutable std::map<Restriction, std::shared_ptr<Restricted>> restricted_;
  mutable std::map<std::vector<std::uint32_t>, std::shared_ptr<Restricted>> on_bearers_;
};

}  // namespace layercast::inline planner
