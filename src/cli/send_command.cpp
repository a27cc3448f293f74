#include "cli/command.h"
#include "cli/send.h"

namespace layercast::inline cli {
namespace {

class SendCommand : public Command {
 public:
  void declare(Options& options) override {
    scenario_.declare(options, /*needs_file=*/false);
    options.optional(
        "--in", inputs_,
        "MPEG-TS from -, a file, a named pipe or udp://; once for each rendition, lowest first");
    options.optional("--cluster", cluster_,
                     "Send this cluster's run, in place of SCENARIO and --in");
    options.required("--to", place_.to, "A group or a host, such as udp://239.1.1.1:5004?ttl=4");
    options.required("--session", place_.session, "Where to write all that a receiver needs");
    options.optional("--state", place_.state,
                     "The secret key and the segments used; SESSION.state");
    options.optional("--interface", place_.interface,
                     "The name or address of the interface to send on");
    options.optional("--stats", place_.stats, "Add a line of JSON for each segment to this file");
  }

  ExitStatus run() override {
    const ScenarioRequest& request = scenario_.request();
    if (!cluster_) {
      if (request.file.empty() || inputs_.empty())
        throw BadInput("`send` needs a SCENARIO and --in, or else --cluster; see --help");
      return send_encoders(scenario_, inputs_, place_);
    }
    if (!request.file.empty() || !inputs_.empty() || !scenario_.given().empty()) {
      throw BadInput(
          "--cluster sends the run that is on air as it is, so it takes no SCENARIO, no change to "
          "one and no --in");
    }
    return send_rehearsal(*cluster_, place_);
  }

 private:
  ScenarioOptions scenario_;
  std::vector<std::string> inputs_;
  std::optional<Path> cluster_;
  StationOptions place_;
};

const Registration<SendCommand> kSend("send", "Broadcast live video on a real network");

}  // namespace
}  // namespace layercast::inline cli
