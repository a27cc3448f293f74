#include "cluster/collector/exchange.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "core/base/error.h"

namespace layercast::inline collector {

Exchange::Exchange(Archive& archive, std::unique_ptr<Link> link)
    : archive_(archive), link_(std::move(link)) {
  const auto opened = [this] {
    opening_ = std::make_shared<bool>();
    peer_holds_ = {};
    start_over();
  };
  const auto received = [this](std::string_view bytes) {
    try {
      ReportMessage message = parse_report_message(bytes);
      const auto* stand_in = std::get_if<StandInBytes>(&message);
      if (stand_in == nullptr || !stand_in_handler_) return receive(std::move(message));
      stand_in_handler_(parse_stand_in_message(stand_in->bytes));
    } catch (const BadInput& error) {
      spdlog::error("dropping the reports link with {}: {}", peer(), error.what());
      link_->drop();
    }
  };
  link_->set_handlers({.opened = opened, .received = received});
}

Giver::Giver(Loop& loop, Archive& archive, std::unique_ptr<Link> link, Options options)
    : Exchange(archive, std::move(link)),
      options_(std::move(options)),
      offers_(loop.every(options_.offer_period, [this] { offer(); })) {
  offer();
}

void Giver::start_over() {
  if (options_.is_eager) link().retransmit_eagerly();
  offered_ = owed_ = refused_ = {};
  read_.clear();
  offering_ = delivering_ = reading_ = false;
  offer();
}

void Giver::offer() {
  if (!options_.only_when_owing || !archive().held().without(peer_holds()).empty()) send_offer();
}

void Giver::ask(Duration patience) {
  const Duration silence = BootClock::now() - std::max(offered_at_, link().heard_at());
  if (is_open() && offering_ && silence > patience) return link().drop();
  send_offer();
}

void Giver::send_offer() {
  if (!is_open() || offering_) return;
  const Inventory& held = archive().held();
  const auto erased = [&](const auto& run) { return !held.runs.contains(run.first); };
  std::erase_if(offered_.runs, erased);
  std::erase_if(learnt().runs, erased);
  offering_ = true;
  offered_at_ = BootClock::now();
  Offer changed;
  for (const auto& [run, holdings] : held.runs) {
    const auto before = offered_.runs.find(run);
    if (before == offered_.runs.end() || before->second != holdings) {
      changed.held.runs[run] = holdings;
    }
  }
  offered_.update(changed.held);
  send(std::move(changed));
}

void Giver::give() {
  const Inventory& held = archive().held();
  owed_ = held.lacked_by(peer_holds()).without(refused_);
  if (const std::optional<ReportKey> key = options_.withheld()) owed_.remove(*key);
  deliver();
  const auto unoffered = [&](const auto& run) { return !offered_.runs.contains(run.first); };
  if (std::ranges::any_of(held.runs, unoffered)) offer();
}

// Only a delivery holds the link, so what is in memory passes a read that waits for the disk.
void Giver::deliver() {
  if (!is_open() || delivering_) return;
  std::vector<Report> reports = archive().recall(owed_, options_.reports_per_delivery);
  if (reports.empty()) reports.swap(read_);
  if (reports.empty()) return read_owed();
  delivering_ = true;
  send(Delivery{std::move(reports)});
}

void Giver::read_owed() {
  if (owed_.empty() || std::exchange(reading_, true)) return;
  archive().fetch(owed_.earliest(options_.reports_per_delivery),
                  while_open([this](std::vector<Report> reports) {
                    reading_ = false;
                    read_ = std::move(reports);
                    if (!read_.empty()) deliver();
                  }));
}

void Giver::receive(ReportMessage message) {
  if (const auto* inventory = std::get_if<Inventory>(&message); inventory != nullptr && offering_) {
    offering_ = false;
    learnt().update(*inventory);
    give();
  } else if (const auto* receipt = std::get_if<Receipt>(&message);
             receipt != nullptr && delivering_) {
    delivering_ = false;
    settle(*receipt);
  } else {
    throw BadInput("it answered what was not asked");
  }
  options_.heard();
}

void Giver::settle(const Receipt& receipt) {
  for (const ReportKey& key : receipt.stored) {
    owed_.remove(key);
    learnt().add(key);
  }
  for (const Refusal& refusal : receipt.refused) {
    spdlog::critical("{} refused {}", peer(), describe(refusal));
    owed_.remove(refusal.key);
    refused_.add(refusal.key);
  }
  // A taker whose disk failed is left in peace until the next offer.
  if (!receipt.stored.empty() || !receipt.refused.empty()) deliver();
}

Taker::Taker(Archive& archive, std::unique_ptr<Link> link, Options options)
    : Exchange(archive, std::move(link)), options_(std::move(options)) {}

bool Taker::has_caught_up() const {
  return awaited_ && awaited_->without(archive().held()).empty();
}

void Taker::await_all_offered() {
  if (awaited_) awaited_ = peer_holds();
}

// A giver with nothing to send still makes offers. So if bytes come and no message does, they are
// those of a long one.
bool Taker::is_receiving() const {
  constexpr Duration kLongMessage = std::chrono::seconds(1);
  return is_open() && (storing_ || BootClock::now() - progress_at_ < kLinkTimeout ||
                       link().heard_at() > message_at_ + kLongMessage);
}

void Taker::start_over() {
  awaited_.reset();
  claimed_ = {};
  message_at_ = progress_at_ = BootClock::now();
  storing_ = false;
}

void Taker::receive(ReportMessage message) {
  message_at_ = BootClock::now();
  if (const auto* offer = std::get_if<Offer>(&message)) {
    take_stock(*offer);
  } else if (auto* delivery = std::get_if<Delivery>(&message); delivery != nullptr && !storing_) {
    take(std::move(*delivery));
  } else {
    throw BadInput("it sent a message out of turn");
  }
}

void Taker::take_stock(const Offer& offer) {
  if (options_.run && peer_holds().without(archive().held()).empty()) progress_at_ = message_at_;
  Inventory inventory;
  for (const auto& [run, holdings] : offer.held.runs) {
    if (options_.run.value_or(run) != run) continue;
    learnt().runs[run] = holdings;
    inventory.runs[run] =
        options_.has_expired(run) ? holdings : archive().held().of_run(run, options_.host);
  }
  const auto expired = [this](const auto& run) { return options_.has_expired(run.first); };
  std::erase_if(learnt().runs, expired);
  if (awaited_) std::erase_if(awaited_->runs, expired);
  if (!awaited_) awaited_ = peer_holds();
  if (options_.run) renew_claim(inventory);
  answer(std::move(inventory));
}

// Told again whenever it has changed, so that the giver skips what others have brought.
void Taker::renew_claim(Inventory& answer) {
  const RunId run = *options_.run;
  Inventory claim = options_.coming();
  claim.add(Inventory{{{run, archive().held().of_run(run)}}});
  if (claim.of_run(run) == claimed_ && !answer.runs.contains(run)) return;
  answer.runs[run] = claimed_ = claim.of_run(run);
}

void Taker::take(Delivery delivery) {
  std::vector<Report> welcome;
  std::vector<Refusal> foreign;
  std::vector<ReportKey> unwanted;
  for (Report& report : delivery.reports) {
    const ReportKey& key = report.key;
    if (options_.host.value_or(key.host) != key.host) {
      foreign.push_back({key, "a host may only report as itself"});
    } else if (options_.run.value_or(key.run) != key.run) {
      foreign.push_back({key, "that run was not asked for"});
    } else if (options_.is_unwanted(report)) {
      unwanted.push_back(key);
      archive().hold_in_memory(std::move(report));
    } else {
      welcome.push_back(std::move(report));
    }
  }
  storing_ = true;
  archive().add(std::move(welcome), while_open([this, foreign, unwanted](Receipt receipt) {
                  storing_ = false;
                  receipt.stored.insert(receipt.stored.end(), unwanted.begin(), unwanted.end());
                  if (!receipt.stored.empty()) progress_at_ = BootClock::now();
                  receipt.refused.insert(receipt.refused.end(), foreign.begin(), foreign.end());
                  for (const ReportKey& key : receipt.stored) learnt().add(key);
                  for (const Refusal& refusal : receipt.refused) {
                    spdlog::critical("refused from {} {}", peer(), describe(refusal));
                    if (awaited_) awaited_->remove(refusal.key);
                  }
                  answer(std::move(receipt));
                }));
}

void Taker::answer(const ReportMessage& message) {
  send(message);
  options_.answered(message);
}

}  // namespace layercast::inline collector
