// Sends live video:
//
//     --in --> Cutter --+
//     --in --> Cutter --+--> Gatherer --> Fitter --> state file --> Pacer --> PacedSocket
//                 GOPs        segments    packets    synced         air times  signatures
//
// The fitter and the sync run on a worker, and all else on the loop.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "cluster/net/worker.h"
#include "live/send/encoder_input.h"
#include "live/send/fitter.h"
#include "live/send/gatherer.h"
#include "live/send/paced_socket.h"
#include "live/send/pacer.h"
#include "live/send/state_file.h"

namespace layercast::inline live {

struct RenditionReport {
  // Both are 0 if its encoder gave nothing.
  std::uint32_t bytes = 0;
  std::uint32_t picture_bytes = 0;
  bool is_sent = false;
  bool is_dropped = false;  // Its encoder gave it, but it has no slots.
};

// It comes after the segment's last packet.
struct SendReport {
  std::uint32_t segment = 0;
  std::uint64_t plan = 0;
  std::vector<RenditionReport> renditions;
  bool keeps_promises = true;  // If all its packets leave.
  UnitCount left_out;          // With the renditions that were dropped.
  std::size_t packets = 0;
  std::size_t packets_sent = 0;  // The others were overdue, or the network refused them.
  // From its end in the input to its start on air.
  Duration wait{};
  // Segments of the input since the one before, which came too late.
  std::uint32_t skipped = 0;
};

class LiveSender {
 public:
  struct Parts {
    const std::vector<OpenInput>& inputs;
    const BroadcastPlan& plan;
    Fitter& fitter;
    const StateFile& state_file;
    SenderState state;
    const UdpSender& socket;
    Complain complain;
    std::function<void(const SendReport&)> report;
  };

  // It stops the loop once the inputs have ended and all is sent. The loop throws BadInput if the
  // inputs can never give a segment.
  LiveSender(Loop& loop, Parts parts);

  // Once the loop has stopped, for the segments that were still on air.
  void report_the_rest();

  // Once the loop has stopped, for what will now never go.
  void count_what_is_held();

 private:
  struct Waiting {
    RenditionClips clips;
    Instant since;
    bool has_new_leader = false;
    bool was_offered = false;  // To the pacer.
    bool is_admitted = false;
  };
  struct Prepared {
    SendReport report;
    std::vector<TimedPacket> packets;
  };

  void complain(const Complaint& complaint) const;
  void step();
  void gather(Instant now);
  bool may_begin_first(Instant now);
  void skip_first();
  void report_first();
  void begin_first(Instant now);
  // On the worker.
  Prepared prepare(std::uint32_t segment, const RenditionClips& clips);

  Loop& loop_;
  Parts parts_;
  Duration frame_;
  std::deque<EncoderInput> inputs_;
  // Files wait for the air, and a live encoder cannot.
  bool is_live_;
  Gatherer gatherer_;
  Pacer pacer_;
  PacedSocket air_;
  std::deque<Waiting> waiting_;
  std::deque<SendReport> on_air_;
  bool is_preparing_ = false;
  bool has_begun_ = false;
  Instant last_gathered_;
  std::uint32_t skipped_ = 0;
  Subscription beat_;
  Worker worker_;  // It is last, since its job uses the others.
};

}  // namespace layercast::inline live
