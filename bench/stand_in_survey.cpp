// How stand-ins fare in each mishap of the simulated match, over many seeds and under other rules.
#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include <algorithm>
#include <cstdio>
#include <regex>

#include "cluster/standins/mishaps.h"

namespace layercast {
namespace {

void survey(const Mishap& mishap, MatchSetup setup, std::uint32_t seeds) {
  MatchSetup prepared = setup;
  mishap.prepare(prepared);
  MatchFigures sum;
  std::uint32_t over = 0;
  std::uint32_t unsettled = 0;
  for (const std::uint64_t end = setup.seed + seeds; setup.seed < end; ++setup.seed) {
    const MatchFigures one = play(mishap, setup);
    sum.outages.longest = std::max(sum.outages.longest, one.outages.longest);
    sum.outages.outcomes += one.outages.outcomes;
    sum.orders += one.orders;
    sum.moves += one.moves;
    sum.breaches += one.breaches;
    sum.deciding[0] = std::max(sum.deciding[0], std::ranges::max(one.deciding));
    sum.longest_review = std::max(sum.longest_review, one.longest_review);
    if (one.outages.longest > segments_allowed_out(prepared.frame)) ++over;
    if (one.outages.at_the_end > 0 || (!mishap.leaves_more_guests && one.guests != one.homeless)) {
      ++unsettled;
    }
  }
  fmt::print("{:28} {:7} {:4} {:9} {:8} {:9} {:8} {:6} {:6.2f}% {:7.2f}\n", mishap.name,
             sum.outages.longest, over, unsettled, sum.breaches, sum.outages.outcomes / seeds,
             sum.moves / seeds, sum.orders / seeds,
             100 * to_seconds(sum.deciding[0]) / to_seconds(kLengthOfAMishap),
             1000 * to_seconds(sum.longest_review));
}

void add_time(CLI::App& app, const std::string& name, Duration& time) {
  app.add_option_function<int>(name, [&time](int ms) { time = std::chrono::milliseconds(ms); });
}

}  // namespace
}  // namespace layercast

int main(int argc, char** argv) try {
  using namespace layercast;
  MatchSetup setup{.hosts = 100, .stopwatch = [] { return BootClock::now().time_since_epoch(); }};
  std::uint32_t seeds = 20;
  std::string names;
  CLI::App app("Plays each mishap of stand-ins in virtual time.");
  app.add_option("mishaps", names, "A regular expression for their names");
  app.add_option("--seeds", seeds)->check(CLI::PositiveNumber);
  app.add_option("--first-seed", setup.seed);
  app.add_option("--hosts", setup.hosts)->check(CLI::Range(20U, kMaxHosts / 2));
  app.add_option("--seats", setup.seats)->check(CLI::Range(2, 10'000'000));
  app.add_option("--noise", setup.noise)->check(CLI::Range(0.0, 1.0));
  app.add_option("--strays", setup.strays)->check(CLI::Range(0.0, 1.0));
  app.add_option("--loss", setup.loss)->check(CLI::Range(0.0, 0.2));
  app.add_option("--pieces", setup.rules.pieces)->check(CLI::PositiveNumber);
  app.add_option("--couriers", setup.rules.couriers);
  add_time(app, "--beat-ms", setup.rules.beat);
  add_time(app, "--fresh-ms", setup.rules.fresh);
  add_time(app, "--silence-ms", setup.rules.silence);
  add_time(app, "--review-ms", setup.rules.review);
  add_time(app, "--stagger-ms", setup.rules.stagger);
  CLI11_PARSE(app, argc, argv);

  fmt::print("{:28} {:>7} {:>4} {:>9} {:>8} {:>9} {:>8} {:>6} {:>7} {:>7}\n", "", "longest", "over",
             "unsettled", "breaches", "mean out", "moves", "orders", "decider", "most ms");
  for (const Mishap& mishap : mishaps()) {
    if (std::regex_search(mishap.name, std::regex(names))) survey(mishap, setup, seeds);
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
