"""The library's encoder sends what the scenario plans."""

import json
import subprocess
from pathlib import Path

from cases.harness.case import DATA, EXAMPLES, UNSURE, conclude, finish, write
from cases.harness.cluster import FOUR_PHONES
from cases.harness.commands import call
from cases.harness.library import GROUPS, SMALL, build
from cases.marks import case, fault_case


@case("L1")
def test_foreseen_sizes_do_not_throw():
    """The default encoder must not throw for sizes that the scenario foresaw, if it keeps its
    promises.
    """
    SENDER = r"""
#include <layercast/encoder.h>
#include <cstdio>
int main(int, char** argv) {
  const layercast::BroadcastPlan plan(argv[1]);
  if (!plan.keeps_promises()) return 2;
  const layercast::PacketEncoder encoder(plan, layercast::SecretKey{1});
  for (std::uint32_t segment = 295; segment < 305; ++segment) {
    std::vector<std::vector<std::uint8_t>> layers;
    for (const std::uint32_t bytes : plan.layer_bytes(segment)) layers.emplace_back(bytes, 7);
    try {
      encoder.encode(segment, layers);
    } catch (const layercast::BudgetTooSmall& error) {
      std::printf("BudgetTooSmall: %s", error.what());
      return 1;
    }
  }
  std::printf("every segment was encoded");
}
"""

    sender = build("sender", SENDER)
    Path("s.toml").write_text(
        'budget = 300\nshed_peaks = true\n[video]\nsizes = "sizes.csv"\n' + GROUPS
    )
    results = []
    for peak in ("90000,320000", "320000,90000"):  # The control's peak is in the upper layer.
        rows = [peak if row == 300 else "25000,50000" for row in range(600)]
        Path("sizes.csv").write_text("\n".join(["layer1,layer2", *rows, ""]))
        if call("simulate", "s.toml", "--out", f"out{len(results)}").returncode != 0:
            finish(UNSURE, "simulate did not keep the promises")
        results.append(subprocess.run([sender, "s.toml"], capture_output=True, text=True))
    control, struck = results
    if control.returncode != 0 or struck.returncode not in (0, 1):
        finish(UNSURE, f"the control failed: {control.stdout}")
    finish(
        struck.returncode,
        f"simulate says kept; with the same sizes the library says: {struck.stdout}",
    )


@case("L11")
def test_two_senders_send_the_same_bytes():
    """Two senders with the same scenario, key, segment and layers must send the same bytes."""
    # The second sender takes over in the middle of each segment. The receiver loses nothing.
    HANDOVER = r"""
#include <layercast/decoder.h>
#include <layercast/encoder.h>
#include <cstdio>
using namespace layercast;
int main(int argc, char** argv) {
  const BroadcastPlan plan(argv[1]);
  const PacketEncoder first(plan, SecretKey{1});
  const PacketEncoder second(plan, SecretKey{1}, argc > 2 ? Oversize::kShed : Oversize::kThrow);
  PacketDecoder decoder(first.announcement());
  std::size_t decoded = 0;
  for (std::uint32_t segment = 0; segment < 10; ++segment) {
    std::vector<std::vector<std::uint8_t>> layers;
    for (const std::uint32_t bytes : plan.layer_bytes(segment))
      layers.emplace_back(bytes * (0.99 - 0.01 * segment), 7);
    const auto early = first.encode(segment, layers), late = second.encode(segment, layers);
    const auto middle = early[early.size() / 2].air_time;
    for (const auto& packet : early)
      if (packet.air_time < middle) decoded += decoder.receive(packet.bytes).size();
    for (const auto& packet : late)
      if (packet.air_time >= middle) decoded += decoder.receive(packet.bytes).size();
  }
  std::printf("%zu %lu", decoded, decoder.counts().rejected);
}
"""

    program = [build("handover", HANDOVER), EXAMPLES / "tight-cell.toml"]
    control, mixed = (
        tuple(map(int, subprocess.check_output(program + more).split())) for more in ([], ["shed"])
    )
    if control != (40, 0):
        finish(UNSURE, f"the control failed: {control}")
    finish(
        int(mixed != control),
        (
            f"when a kShed sender takes over, {mixed[0]} of 40 layers arrive, and {mixed[1]} "
            "of its datagrams are rejected"
        ),
    )


@case("L12")
def test_it_sends_what_layers_sent_says():
    """What `encode_segment` sends must be what library.md and `layers_sent` say."""
    PROBE = r"""
#include <layercast/decoder.h>
#include <layercast/encoder.h>
#include <cstdio>
using namespace layercast;
using Layer = std::vector<std::uint8_t>;
int main(int argc, char** argv) {
  const PacketEncoder encoder(BroadcastPlan(argv[1], {argv + 2, argv + argc}), SecretKey{1},
                              Oversize::kShed);
  int overstated = 0;
  for (std::uint32_t segment = 0; segment < 60; ++segment) {
    const SentSegment sent =
        encoder.encode_segment(segment, {{Layer(25000, 1), Layer(220000 + 1000 * segment, 2)}});
    PacketDecoder decoder(encoder.announcement());
    std::size_t decoded = 0;
    for (const TimedPacket& packet : sent.packets) decoded += decoder.receive(packet.bytes).size();
    overstated += decoded < sent.layers_sent;
  }
  std::printf("%zu %zu %d", encoder.encode(0, {{Layer(400000, 1), Layer(1000, 2)}}).size(),
              encoder.encode(0, {{Layer(), Layer()}}).size(), overstated);
}
"""

    Path("s.toml").write_text(SMALL)
    probe = [build("probe", PROBE), "s.toml"]
    too_large, empty, control = map(int, subprocess.check_output(probe).split())
    overstated = int(
        subprocess.check_output(probe + ["coding.scheme=plain", "coding.field=2"]).split()[2]
    )
    if control != 0:
        finish(UNSURE, "the control failed")
    finish(
        int(too_large + empty + overstated > 0),
        (
            f"packets for a base that is too large: {too_large}; for an empty "
            f"segment: {empty}; segments whose layers_sent no receiver can get: {overstated} of 60"
        ),
    )


@case("L14")
def test_a_last_segment_with_no_base_layer_is_refused():
    """A last segment that lacks its base layer must be refused, like one that lacks another
    layer.
    """

    def without(out, layer):
        Path(out).mkdir()
        for segment in range(10):
            for each in (1, 2, 3):
                if each != layer or segment < 6:
                    Path(out, f"s{segment}-{each}.bin").write_bytes(bytes(20000))
        Path("s.toml").write_text(
            f'budget = 300\n[video]\nfiles = "{out}/s{{segment}}-{{layer}}.bin"\n' + GROUPS
        )
        result = call("simulate", "s.toml", "--out", f"{out}/run", "--json")
        return result.returncode, json.loads(result.stdout)

    if without("whole", 0)[1].get("segments") != 10 or without("control", 2)[0] != 2:
        finish(UNSURE, "the control failed")
    status, result = without("base", 1)
    finish(
        int(status != 2),
        (
            f"with no base in segments 6 to 9 of 10: status {status}, "
            f"{result.get('error') or result['verdict']}, {result.get('segments')} segments"
        ),
    )


@case("L17")
def test_sizes_that_cannot_keep_the_promises_throw():
    """Below `min_budget`, the default encoder must throw for sizes that cannot keep the
    promises.
    """
    SCENARIO = """budget = 300
[video]
layer_kbps = [400, 1600]
[[group]]
name = "near"
phones = 100
target_layer = 1
loss = [0.01, 0.1]
burst_ms = 10
[[group]]
name = "far"
phones = 100
target_layer = 2
loss = [0.4, 0.5]
burst_ms = 20
"""
    # Prints -1 if it throws. Else, in how many of 40 segments far's BEST phone, at 40% loss, gets
    # its
    # target.
    PROBE = r"""
#include <layercast/decoder.h>
#include <layercast/encoder.h>
#include <cstdio>
#include <random>
using namespace layercast;
using Layer = std::vector<std::uint8_t>;
int main(int argc, char** argv) try {
  const PacketEncoder encoder(BroadcastPlan(argv[1], {argv[2]}), SecretKey{1});
  PacketDecoder decoder(encoder.announcement());
  std::mt19937 random(1);
  int reached = 0;
  for (std::uint32_t segment = 0; segment < 40; ++segment)
    for (const TimedPacket& packet :
         encoder.encode(segment, {{Layer(50000, 1), Layer(std::atoi(argv[3]), 2)}}))
      if (random() % 100 >= 40)
        for (const DecodedLayer& layer : decoder.receive(packet.bytes)) reached += layer.layer == 2;
  std::printf("%d", reached);
} catch (const BudgetTooSmall&) {
  std::printf("-1");
}
"""

    Path("s.toml").write_text(SCENARIO)
    probe = build("probe", PROBE)

    def reached(budget, top):
        return int(subprocess.check_output([probe, "s.toml", f"budget={budget}", str(top)]))

    needed = json.loads(call("plan", "s.toml", "--json").stdout)["min_budget"]
    controls = reached(needed, 150000), reached(380, 150000)
    cases = {
        (budget, top): reached(budget, top)
        for budget, top in [(300, 150000), (300, 149000), (200, 150000)]
    }
    if controls != (40, -1):
        finish(UNSURE, f"the controls gave {controls}")
    finish(
        int(any(got != -1 for got in cases.values())),
        f"min_budget is {needed}, and 380 slots throw. "
        + "; ".join(
            f"{budget} slots, top layer of {top}: "
            + ("throws" if got < 0 else f"sent, and far's best phone got its target in {got} of 40")
            for (budget, top), got in cases.items()
        ),
    )


@case("L20")
def test_an_oversized_segment_uses_the_whole_budget():
    """The encoder must use the budget that it has for a segment that is far larger than
    foreseen.
    """
    PROBE = r"""
#include <layercast/encoder.h>
#include <cstdio>
using namespace layercast;
using Layer = std::vector<std::uint8_t>;
int main(int argc, char** argv) {
  const BroadcastPlan plan(argv[1], {argv + 2, argv + argc});
  const std::vector<Layer> layers{Layer(250000, 1), Layer(850000, 2)};
  int thrown = 0;
  try {
    PacketEncoder(plan, SecretKey{1}).encode(0, layers);
  } catch (const BudgetTooSmall&) {
    thrown = 1;
  }
  const SentSegment sent =
      PacketEncoder(plan, SecretKey{1}, Oversize::kShed).encode_segment(0, layers);
  std::printf("%d %u %zu", thrown, sent.layers_sent, sent.packets.size());
}
"""

    Path("s.toml").write_text(
        "budget = 12000\nspread_ms = 0\npacket_bytes = 250\n[video]\nlayer_kbps = [200, 880]\n"
        + GROUPS
    )
    probe = [build("probe", PROBE), "s.toml"]
    needed = json.loads(
        call("plan", "s.toml", "--set", "video.layer_kbps=[2000,8800]", "--json").stdout
    )["min_budget"]
    thrown, layers, packets = map(
        int, subprocess.check_output(probe + ["video.layer_kbps=[160,700]"]).split()
    )
    control = list(
        map(int, subprocess.check_output(probe + ["video.layer_kbps=[1000,4400]"]).split())
    )
    if needed > 9000 or control[:2] != [0, 2]:
        finish(UNSURE, f"the control gave {control}, and the sizes need {needed}")
    finish(
        int(thrown or layers < 2),
        (
            f"the sizes need {needed} of 12,000 slots. The default"
            f" {'throws' if thrown else 'sends'}; kShed sends {layers} of 2 layers in"
            f" {packets} packets"
        ),
    )


@fault_case("X8")
def test_a_sender_that_sheds_gets_no_exception():
    """A live sender that asked to shed must not get an exception for a large layer."""
    sender = subprocess.run([build("sender", DATA / "X8.cpp"), FOUR_PHONES], timeout=100)
    conclude(sender.returncode == 0, f"the sender ended with {sender.returncode}")


@case("KA6")
def test_every_mix_that_fills_the_cap_is_sent():
    SENDER = r"""
#include <layercast/encoder.h>
#include <cstdio>
int main(int, char** argv) {
  using Bytes = std::vector<std::uint8_t>;
  for (int budget = 20; budget <= 80; ++budget) {
    const layercast::BroadcastPlan plan(argv[1], {"budget=" + std::to_string(budget)});
    const layercast::EncoderCap cap = plan.cap().value();
    const layercast::PacketEncoder encoder(plan, layercast::SecretKey{1});
    for (int base = 1; base * cap.slots_per_packet[0] <= cap.slots; ++base) {
      const int top = (cap.slots - base * cap.slots_per_packet[0]) / cap.slots_per_packet[1];
      const std::vector layers{Bytes(base * cap.packet_bytes[0]), Bytes(top * cap.packet_bytes[1])};
      try {
        encoder.encode(0, layers);
      } catch (const layercast::BudgetTooSmall& error) {
        std::printf("within a cap of %u, %s", cap.slots, error.what());
        return 1;
      }
    }
  }
}
"""
    text = """
budget = 20
packet_bytes = 100
video.layer_packets = [1, 1]
group = [{ name = "far", phones = 5000, target_layer = 1, loss = 0.5 },
         { name = "near", phones = 5000, target_layer = 2, loss = 0.05 }]
"""
    words = [build("sender", SENDER), write("s.toml", text)]
    done = subprocess.run(words, capture_output=True, text=True)
    finish(done.returncode if done.returncode in (0, 1) else UNSURE, done.stdout + done.stderr)
