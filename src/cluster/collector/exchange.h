// The two ends of the protocol in reconcile.proto, which copies to one archive what it lacks of
// another. Hosts, collectors and the operator are all made of these.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/collector/archive.h"
#include "cluster/collector/messages.h"
#include "cluster/net/network.h"
#include "cluster/standins/messages.h"

namespace layercast::inline collector {

// If it throws BadInput, the link is dropped.
using StandInHandler = std::function<void(StandInMessage)>;

// What both ends do with their link. It may be dialled or accepted.
class Exchange {
 public:
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  virtual ~Exchange() = default;

  bool is_open() const { return link_->is_open(); }
  Instant heard_at() const { return link_->heard_at(); }
  Instant connected_at() const { return link_->connected_at(); }
  const std::string& peer() const { return link_->peer(); }

  // What the other end has said that it holds, since the link last opened.
  const Inventory& peer_holds() const { return peer_holds_; }

  // Without a handler, such a message is out of place.
  void on_stand_in(StandInHandler handler) { stand_in_handler_ = std::move(handler); }
  void send_stand_in(const StandInMessage& message) { send(StandInBytes{serialize(message)}); }

 protected:
  Exchange(Archive& archive, std::unique_ptr<Link> link);

  // Forgets all about the link's last opening.
  virtual void start_over() = 0;
  // Throws BadInput for a message that is out of place, which drops the link.
  virtual void receive(ReportMessage message) = 0;

  void send(const ReportMessage& message) { link_->send(serialize(message)); }

  // Wraps a callback so that it does nothing once this object or this opening of the link is gone.
  template <typename Callback>
  auto while_open(Callback callback) {
    return [opening = std::weak_ptr(opening_), callback](auto answer) {
      if (!opening.expired()) callback(std::move(answer));
    };
  }

  Link& link() const { return *link_; }
  Archive& archive() const { return archive_; }
  Inventory& learnt() { return peer_holds_; }

 private:
  Archive& archive_;
  std::unique_ptr<Link> link_;
  std::shared_ptr<bool> opening_ = std::make_shared<bool>();
  Inventory peer_holds_;
  StandInHandler stand_in_handler_;
};

class Giver final : public Exchange {
 public:
  struct Options {
    Duration offer_period{};
    std::size_t reports_per_delivery = 0;
    // The taker has said more of what it holds.
    Loop::Callback heard = [] {};
    // It makes no offer while the taker is known to hold everything.
    bool only_when_owing = false;
    // It does not deliver this one for now.
    std::function<std::optional<ReportKey>()> withheld = [] { return std::nullopt; };
    // See Link::retransmit_eagerly().
    bool is_eager = false;
  };

  Giver(Loop& loop, Archive& archive, std::unique_ptr<Link> link, Options options);

  // Delivers what the taker lacks, without waiting for the next offer.
  void give();
  // Makes an offer even if nothing is owed, so that the taker answers. After a cut, TCP leaves a
  // link silent for as long again, so one that stays silent for `patience` is made anew.
  void ask(Duration patience);

 private:
  void start_over() override;
  void receive(ReportMessage message) override;
  void offer();
  void send_offer();
  void deliver();
  void read_owed();
  void settle(const Receipt& receipt);

  Options options_;
  Inventory offered_;
  Inventory owed_;
  Inventory refused_;
  Instant offered_at_;
  bool offering_ = false;
  bool delivering_ = false;
  bool reading_ = false;
  std::vector<Report> read_;  // From the disk, for the next delivery.
  Subscription offers_;
};

class Taker final : public Exchange {
 public:
  struct Options {
    // Takes only this run's, or this host's, reports.
    std::optional<RunId> run;
    std::optional<std::uint32_t> host;
    // Shown each inventory and receipt as it is sent.
    std::function<void(const ReportMessage&)> answered = [](const ReportMessage&) {};
    // It claims to hold all that is offered of such a run, so the giver may forget it too.
    std::function<bool(RunId)> has_expired = [](RunId) { return false; };
    // With `run`: what other givers are bringing. It claims to hold that too, for as long as it is.
    std::function<Inventory()> coming = [] { return Inventory(); };
    // It holds such a report in memory only.
    std::function<bool(const Report&)> is_unwanted = [](const Report&) { return false; };
  };

  Taker(Archive& archive, std::unique_ptr<Link> link, Options options);

  // It has dealt with all that the giver held when the link opened.
  bool has_caught_up() const;
  // From now on, that means all that the giver has offered so far.
  void await_all_offered();
  // The giver has lately brought reports, or bytes of them, or has only just got any to bring.
  bool is_receiving() const;

 private:
  void start_over() override;
  void receive(ReportMessage message) override;
  void take_stock(const Offer& offer);
  void renew_claim(Inventory& answer);
  void take(Delivery delivery);
  void answer(const ReportMessage& message);

  Options options_;
  std::optional<Inventory> awaited_;
  bool storing_ = false;
  Holdings claimed_;  // Of `options_.run`.
  Instant message_at_ = BootClock::now();
  Instant progress_at_ = message_at_;
};

}  // namespace layercast::inline collector
