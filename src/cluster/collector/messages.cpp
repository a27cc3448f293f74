#include "cluster/collector/messages.h"

#include <fmt/core.h>

#include "cluster/collector/reconcile.pb.h"
#include "core/base/error.h"

namespace layercast::inline collector {
namespace {

void write(const ReportKey& key, wire::ReportName& out) {
  out.set_run(key.run);
  out.set_host(key.host);
  out.set_incarnation(key.incarnation);
  out.set_segment(key.segment);
}

ReportKey read(const wire::ReportName& in) {
  return {in.run(), in.host(), in.incarnation(), in.segment()};
}

void write(const Inventory& inventory, wire::HeldReports& out) {
  for (const auto& [id, holdings] : inventory.runs) {
    wire::HeldReports::Run& run = *out.add_runs();
    run.set_run(id);
    for (const auto& [name, segments] : holdings) {
      wire::HeldReports::Writer& writer = *run.add_writers();
      writer.set_host(name.first);
      writer.set_incarnation(name.second);
      for (const Range range : segments.ranges()) {
        wire::HeldReports::Segments& held = *writer.add_segments();
        held.set_begin(range.begin);
        held.set_end(range.end);
      }
    }
  }
}

Inventory read(const wire::HeldReports& in) {
  Inventory inventory;
  for (const auto& run : in.runs()) {
    Holdings& holdings = inventory.runs[run.run()];
    for (const auto& writer : run.writers()) {
      for (const auto& held : writer.segments()) {
        if (held.begin() >= held.end() || held.end() - 1 > kIncarnationRecord) {
          throw BadInput("a range of segments is empty or out of bounds");
        }
        holdings[{writer.host(), writer.incarnation()}].add({held.begin(), held.end()});
      }
    }
  }
  return inventory;
}

Delivery read(const wire::ReportDelivery& in) {
  Delivery delivery;
  for (const auto& item : in.reports()) {
    delivery.reports.push_back({read(item.name()), item.sealed()});
  }
  return delivery;
}

Receipt read(const wire::ReportReceipt& in) {
  Receipt receipt;
  for (const auto& name : in.stored()) receipt.stored.push_back(read(name));
  for (const auto& refusal : in.refused()) {
    receipt.refused.push_back({read(refusal.name()), refusal.reason()});
  }
  return receipt;
}

struct MessageWriter {
  wire::ReportMessage& out;

  void operator()(const Offer& offer) const { write(offer.held, *out.mutable_offer()); }

  void operator()(const Inventory& inventory) const { write(inventory, *out.mutable_inventory()); }

  void operator()(const Delivery& delivery) const {
    wire::ReportDelivery& items = *out.mutable_delivery();
    for (const Report& report : delivery.reports) {
      wire::ReportDelivery::Item& item = *items.add_reports();
      write(report.key, *item.mutable_name());
      item.set_sealed(report.bytes);
    }
  }

  void operator()(const Receipt& receipt) const {
    wire::ReportReceipt& lists = *out.mutable_receipt();
    for (const ReportKey& key : receipt.stored) write(key, *lists.add_stored());
    for (const Refusal& refusal : receipt.refused) {
      wire::ReportReceipt::Refusal& entry = *lists.add_refused();
      write(refusal.key, *entry.mutable_name());
      entry.set_reason(refusal.reason);
    }
  }

  void operator()(const StandInBytes& message) const { out.set_stand_in(message.bytes); }
};

}  // namespace

std::string serialize(const ReportMessage& message) {
  wire::ReportMessage out;
  std::visit(MessageWriter{out}, message);
  return out.SerializeAsString();
}

ReportMessage parse_report_message(std::string_view bytes) {
  wire::ReportMessage in;
  if (!in.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw BadInput("a message is malformed");
  }
  if (in.has_offer()) return Offer{read(in.offer())};
  if (in.has_inventory()) return read(in.inventory());
  if (in.has_delivery()) return read(in.delivery());
  if (in.has_receipt()) return read(in.receipt());
  if (in.has_stand_in()) return StandInBytes{in.stand_in()};
  throw BadInput("a message is of an unknown kind");
}

std::string describe(const Refusal& refusal) {
  const ReportKey& key = refusal.key;
  const std::string what =
      key.is_of_a_segment() ? fmt::format("segment {}", key.segment) : "the record";
  return fmt::format("{} of host-{}'s incarnation {:016x} in run {:016x}: {}", what,
                     std::uint64_t{key.host} + 1, key.incarnation, key.run, refusal.reason);
}

}  // namespace layercast::inline collector
