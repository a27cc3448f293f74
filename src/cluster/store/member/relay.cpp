#include "cluster/store/member/relay.h"

#include <algorithm>
#include <memory>

#include "cluster/store/keys.h"

namespace layercast::inline store {
namespace {

// Each tower has two clients, and each of those may have given up a request that still waits.
constexpr std::size_t kMostLanes = std::size_t{4} * kTowers;

}  // namespace

bool only_adds_plans(const Transaction& transaction) {
  const auto must_be_absent = [&](const KeyRange& keys) {
    return std::ranges::any_of(transaction.absent, [&](const KeyRange& absent) {
      return absent.begin <= keys.begin && keys.end <= absent.end;
    });
  };
  const auto is_new_plan = [&](const Records::value_type& record) {
    const auto& [key, value] = record;
    const std::optional<Plan> plan = plan_in(value);
    return plan && key == plan_key(plan->run, plan->segment) && must_be_absent(only(key)) &&
           must_be_absent(marks_over(key)) && std::ranges::count(transaction.present, kOpenKey) > 0;
  };
  return transaction.deletes.empty() && std::ranges::all_of(transaction.puts, is_new_plan);
}

void Relay::pass_on(Transaction transaction, Duration patience, Reply reply) {
  auto lane = std::ranges::find(lanes_, false, &Lane::is_busy);
  if (lane == lanes_.end()) {
    if (lanes_.size() == kMostLanes) return reply({.failure = context_.self.name() + ": busy"});
    lane = lanes_.emplace(lanes_.end(), context_);
  }
  lane->is_busy = true;
  const auto result = std::make_shared<LedgerReply>();
  auto ask = [&etcd = lane->etcd, transaction = std::move(transaction), patience, result] {
    if (!only_adds_plans(transaction)) {
      result->failure = etcd.member().name() + ": a tower may only read, and add plans";
      return;
    }
    try {
      etcd.set_patience(patience);
      result->answer = etcd.transact(transaction);
    } catch (const EtcdFailure& failure) {
      result->failure = failure.what();
    }
  };
  lane->worker.submit(std::move(ask), [lane, result, reply = std::move(reply)] {
    lane->is_busy = false;
    reply(std::move(*result));
  });
}

}  // namespace layercast::inline store
