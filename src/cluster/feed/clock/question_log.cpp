#include "cluster/feed/clock/question_log.h"

#include <algorithm>

namespace layercast::inline feed {
namespace {

// The asker has long had any reading that is older than these.
constexpr std::size_t kQuestionsKept = 64;

}  // namespace

TimeAnswer QuestionLog::put_in_order(TimeAnswer answer, Instant now) {
  if (answer.reading) {
    const Instant taken = now - (answer.asked - answer.reading->at);
    const auto before =
        std::ranges::find_if(questions_, [&](const Question& one) { return one.came <= taken; });
    answer.reading = before == questions_.end()
                         ? std::nullopt
                         : std::optional(answer.reading->no_later_than(before->asked));
  }
  questions_.push_front({answer.asked, now});
  if (questions_.size() > kQuestionsKept) questions_.pop_back();
  return answer;
}

}  // namespace layercast::inline feed
