// A node passes a reading on with its age, which is too small if the node has stood still since.
// The asker would then take it for later than a decode that it preceded. Only the order of messages
// proves which came first, so a reading counts as no later than a question that came before it.
// This touches no clock.
#pragma once

#include <deque>

#include "cluster/feed/protocol/message.h"

namespace layercast::inline feed {

// Of one asker.
class QuestionLog {
 public:
  // Takes the answer to a question that has just come. Dates its reading back, or takes it out.
  TimeAnswer put_in_order(TimeAnswer answer, Instant now);

 private:
  struct Question {
    Instant asked;  // On the asker's clock.
    Instant came;
  };

  std::deque<Question> questions_;  // Newest first.
};

}  // namespace layercast::inline feed
